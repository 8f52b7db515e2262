# The promises of 0.3.0 against the manual of 0.4.0

## Problem

Editing the manual must not weaken a promise. The design of 0.4.0 permitted seven changes: the upgrade procedure; waits of account statements and `LOCK TABLES`, with later reads on a cut-off node;
key changes that wait for row locks; gaps at `READ COMMITTED`; weak locks; error 1114 for a failed archive; and the growth limit.

## Method

An independent review read the changelog and the differences of the manual's pages since 6f7dd3b3 beside that commit's list of promises, whose names the tables use. The code was read for each restored promise, and for C4, X3 and T13.
The three restored ones also ran on three nodes behind a router. For the others this is a comparison of texts: the [history check](independent-test-of-histories.md) tests behavior. A promise without a row is unchanged or stronger.

## Weakened, and restored

| Promise | What had changed | Now | Evidence |
|---|---|---|---|
| C6: only those wait who need a silent node's rows | Lowering `AUTO_INCREMENT` waited out the blip | After 1 s it [keeps the counter](bugs/auto-increment-reset-repeats-open-id.md#a-silent-node), and warns | `DefinitionLockTest`. With a paused node it took 1.13 s, and the next id was 51 instead of 6. |
| O9: `DROP` works on a full volume | An unwritable [audit log](audit-log.md) refused all changes but dropping and truncating tables and databases | It refuses only `blipdb_audit_users`, which is empty by default | `SessionAuditTest`. The log's directory was replaced by a file; no volume was filled. |
| R7: the process list never waits for other nodes | Through a router it took 0.5 s throughout a blip | **In part.** It skips a node that is known to be silent. A list of all nodes needs their replies, so the rest is the known issue `routed_process_list_waits`. | `ClusterActivityWaitTest`. With a paused node the first took 161 ms, and the next three 4 to 7 ms. |

## Within the permitted changes

| Promise | Change | Why it is permitted |
|---|---|---|
| C4 | A cut-off node also answers an open transaction's writes that claim nothing | A weak lock follows its statement's answer. They cannot commit. Guarantee 4 said "later statements", and now names both kinds. A pause that the clock misses extends one lease, within which several statements can be answered. |
| C6, T13 | `FLUSH TABLES WITH READ LOCK` waits for the view, and holds its lock meanwhile | It is `LOCK TABLES ... READ` of all tables, under the same promise. Without the wait, a node that lacks the lock would answer a write that starts after it. Guarantee 6 now names the exception. |
| C6, X3 | Changes of views wait for the view too | They change the privileges of definers. |
| X3 | A commit checks its account again only if its node has left the view | [No weaker](privileges-without-a-barrier.md): an account statement cannot return without a node that stays, and a commit fails if its node leaves. `CurrentPrivilegesTest`. Only one that `KILL QUERY` interrupts returns earlier, with a warning. |
| T15 | A later `SKIP LOCKED` read keeps its barrier | As in 0.3.0. It costs a round that the design had hoped to save. |
| T3, T8 | A `COMMIT` can wait for a weak lock, and its timeout is 1213 | Weak locks |
| S5 | Lowering `AUTO_INCREMENT` waits for row locks | It is published like a change of keys. In 0.3.0 it waited for open inserts. |
| O5 | Writes to some tables wait for their migration | The upgrade procedure migrates a table before it serves it. |
| O3 | At twice the archive's limit, locks get 1114 too | They are log entries, like writes. |
| O6 | One member is added at a time | The growth limit |

## Weaker, to fix a loss, a wrong answer or a leak

The list of permitted changes lacks these. Restoring the promise would restore the bug, so they have no expected failure. Each is in the changelog.

| Promise | Change | Bug |
|---|---|---|
| C10: any quorum resumes after restarts | Remounting a data volume counts as a reboot | [A seat was sold twice](bugs/stale-witness.md) |
| T13: `READ LOCAL` is a snapshot | Only in the dump programs' spelling. Otherwise it blocks writers, as in MySQL. | [It blocked no writer](bugs/read-local-blocks-no-writer.md) |
| R2: no 1047 for a minority's failure | `KILL` of an unknown id is 1047 instead of 1094 while a member is outside the view | [The session continued later](bugs/kill-misses-evicted-session.md) |
| R1, O1: clients need no option, also after a restore | After a restore without `encryption.key`, a first login needs TLS or the server's public key | [A stolen store permitted a login](bugs/recorded-login-with-stolen-store.md) |
| S1: MySQL's answers | More forms are error 1235, including some values that were right | [Operands](refused-operands.md), [`FOUND_ROWS()`](bugs/found-rows-after-writes.md), and writes that a user variable observes |
| L5: a MariaDB source applies | A follower stops unless the source has `binlog_row_image = FULL` | A `REPLACE` could keep a column that the source had reset |

## Side effects of new features

- A routed session cannot move while it has a cursor on a result above 128 KiB. R4 already excepts a half-sent result, but 0.3.0 sent such a result at once.
- DDL waits for its own node's audit disk, so a stall of that disk delays it without an error.

## Tests that the manual names

Every test, invariant and violation in `docs/guarantees.md` exists. `KnownIssuesListTest` shows that each known issue has an expected failure, and the reverse. All but four of those issues were listed in 0.3.0; none of the four is a loss or a wrong answer.
