# The events of an outbox were logged in key order

**Found by** an independent test of clients and connectors.

**Symptom.** A transaction inserted `created` and then `paid` into an outbox with random keys, and deleted both with one statement. The binary log had `paid` first.

**Cause.** The [annotation](binary-log-omits-rows-deleted-in-their-transaction.md) of such a row is added at its deletion, which visits rows in key order.

**Fix.** `WritesetBuilder` orders the annotations by the write that inserted their row. Only the originating node does so, and no format changes.

**Cost.** Each commit tests the keyspace of its writes once more. It was not measured. The search for an insertion is quadratic in how often a transaction inserts and deletes one key:
in one run on loaded cores, a `COMMIT` after 40,000 such pairs took 8.0 s instead of 0.15 s.

**Test.** `BinaryLogTest.rowsThatOneTransactionInsertsAndDeletesAreLoggedInTheOrderOfInsertion`.
