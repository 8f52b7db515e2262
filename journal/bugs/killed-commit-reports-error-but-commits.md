# COMMIT returned error 1317 after KILL QUERY, but had committed

**Found by** an independent test of transactions: 342 of 400 races, against none on MySQL.

**Cause:** `COMMIT` is an implicit commit followed by an empty statement, and that statement checked for an interruption.

**Fix:** once the writes have committed, `COMMIT` and `BEGIN` ignore an interruption, and any other failure of theirs closes the connection.

**Same mistake elsewhere:** any statement that commits implicitly could then fail with 1047, 1213 or 1412, which tell the client that its transaction was rolled back. These now close the connection. Other errors of such a statement stay, as in MySQL.

**Found on the way:** the test for that hung. A `LOCK TABLES` that waited on a node outside the primary component polled the local catalog until its timeout of a year, instead of getting 1047. `GET_LOCK` shares the loop. It now ends there.

**Test:** `CommitOutcomeTest`. **Cost:** a closed connection in place of those errors.
