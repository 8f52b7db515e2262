# A session whose login was repeated was in no process list

**Found by** an independent test of routed logins under packet loss.

**Symptom.** About one session in 300 worked and took locks, but was in no process list, and `KILL` got 1094.

**Cause.** The router repeated the login on another channel of the same node, where the abandoned attempt still had the connection id. When that closed, the id was left without a session.

**Fix.** The node remembers further sessions with one id, and registers the latest when the registered one closes. If the id was killed meanwhile, it closes that one too.

**Rejected.** Letting the later attempt replace the earlier one. Attempts have no number, and the abandoned one can arrive last.

**Test.** `SessionMoveTest.repeatedLoginIsRegisteredOnceTheOtherAttemptCloses`.

**Cost.** Opening a session takes the registry's monitor, as its login already did.
