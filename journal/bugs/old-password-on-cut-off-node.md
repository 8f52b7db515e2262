# A cut-off node accepts an old password for status and KILL QUERY

**Found by** a review of the project's own records.

**Symptom.** A password is changed, or an account locked or dropped, while a node is cut off. That node still accepts the old login, for status, the process list without statements, and `KILL QUERY` of the same user.

**Why no fix is possible within the other promises.** Take two runs that differ only in whether the majority changed the password during the cut. No message reaches the node, so it has the same state in both and
answers a login alike. In the run without a change it must accept the login: monitors are promised its status without a quorum, and drivers the cancellation of their statements, which they send from a new connection.
So it accepts it in the other run too. The remaining way is to exclude the second run, by making `ALTER USER` wait for every member. One cut-off or dead node would then stop all such changes for good, although a minority's fault must not stop a quorum.

**What would close a part.** `KILL QUERY` could wait for the login's confirmation, like other statements. A driver's query timeout would then have no effect during a blip, when it is needed most, and the manual promises that it has.
Expiring such logins after some time would only blind monitors in a long partition.

**What bounds it.** The session reads no row or statement text, and is closed once the node has the current accounts.

**Test.** `LoginKnownIssuesTest.cutOffNodeRefusesAnOldPassword`, expected to fail.

## Closed

The proof above overlooks eviction: a statement that waits for every member *of the view* ends after `eviction_timeout` at the latest. Account statements now do that
(`AccountPropagation`), so a node that is still in the view has every change that has returned.

A node must then know that it is still in the view. `isPrimary` does not prove it: the group's timers do not count a pause, so a node that is paused beyond its eviction and
resumes behind a cut stays primary for another timeout. `ViewLease` takes a read barrier twice a second, and trusts it for 90% of the timeout from its start. A blip of 8 s fits into that.
Without the lease an unconfirmed session gets 1047 for the process list, and its `KILL QUERY` waits for the confirmation.

Status and variables stay readable with the last password that the node knows. The admin port shows the status without any password, and Connector/J reads variables in every
login, so refusing them would lock Java monitors out of exactly the node that they have to report on.

Tests: `LoginSafetyTest` and `ViewLeaseTest`.

An independent test on three processes found three gaps:

- The wait learned of the members' progress from heartbeats, through the published status, so each account statement took 55 ms. Members now confirm a seqno on request (`ViewProgress`),
  and heartbeats only cover lost messages. A statement takes 9 to 11 ms on the same three cores, and `CREATE DATABASE` 4 ms.
- `member remove` takes a paused node out of the view at once, while its lease lasts. The old password then listed its connections. A removed member is now awaited for another
  `eviction_timeout`. Doing that after every view change would double the wait in an eviction.
- `node reset-root-password` did not wait at all.
