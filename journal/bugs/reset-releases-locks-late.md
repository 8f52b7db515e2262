# COM_RESET_CONNECTION returned before the session's locks were free

**Found by** an independent test of the core.

**Symptom.** Right after the command, another node found the session's named lock held in 174 of 200 attempts, and `SKIP LOCKED` skipped its row in 102 of 200.

**Cause.** The reset released its locks in the background. So did `COM_CHANGE_USER`.

**Fix.** Both answer after the release, like `ROLLBACK`.

**Test.** `ClusterSessionTest.locksAreFreeOnceAResetOrAChangeOfUserReturns`.

**Cost.** A reset of a session with locks waits for one commit. Other resets are unchanged.
