# Errors of a procedure's snapshot, commit or node reached the wrong handler

**Found by** an independent test, as three leads without a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A table or column newer than the snapshot gave handlers 1146 or 1054. | Only a client's statement was also planned on the latest catalog. | A program's statement is too, and gets 1412. A procedure's handlers find the transaction open, as in MySQL. | `tableNewerThanTheSnapshotIsError1412` |
| A `CONTINUE` handler took 1213 from `COMMIT`, and the call reported a lost write as done. | A replay failed if a local variable differed, and no program for MySQL expects `COMMIT` to fail. | The call continues from the statement that differs, if it has sent nothing since. Otherwise the error skips `CONTINUE` handlers. | `conflictOfACommitRepeatsTheTransactionOrFailsTheCall` |
| A `CONTINUE` handler for `SQLEXCEPTION` took the 1213 of a statement's conflict, and the rest of the call was autocommitted. Writing the previous test showed this. | The statement would not fail in MySQL. | Only a handler that names 1213 or 40001, or an `EXIT` handler, takes it. | `conflictFailsTheCallUnlessItsContinueHandlerNamesIt` |
| Handlers would run for 1205 on a node that the session has left. This was only read in the code. | A fenced lock request failed as a timeout. | It has the reason `FENCED`, and is 1317, which no handler takes. | `ChannelFenceTest`, `CallFaultTest` |

The first three tests are in `CallRepetitionTest`.
