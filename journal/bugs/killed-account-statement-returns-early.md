# An interrupted REVOKE succeeds before it is in force

**Found by** a review of the promises (`killed_account_statement_returns_early`). `KILL QUERY` ended the wait for a lagging node, and the statement returned OK with a warning.

**Cause.** An error would deny a commit that has happened, so success was the only other answer.

**Fix.** The connection closes, as for any commit whose outcome cannot be stated.

**Test.** `CurrentPrivilegesTest.killedWaitForANodeClosesTheConnection`.
`LoginSafetyTest` asserted the success with a warning, and now asserts the closed connection and the commit.
