# The process list shows a password that follows a CALL

**Found by** an independent test (`process_list_shows_password_after_call`), with `CALL migrate(); ALTER USER ... IDENTIFIED BY ...` in one request.

**Cause.** Each later segment of the call was a request over the client's whole text, and no scan ever set its end. The same held for its replays and repetitions.

**Fix.** A segment has the text of its `CALL` alone.

**Test.** `ActivityTablesTest.waitingCallDoesNotShowTheLaterStatementsOfItsRequest`.
