# Resetting AUTO_INCREMENT repeats the id of an open transaction

**Found by** an independent test of fixes.

**Symptom.** A transaction inserts a row and gets id 2. Another session runs `ALTER TABLE ... AUTO_INCREMENT = 1`, inserts, and gets id 2 too. The first gets 1213 at `COMMIT`.
If the first has locked its key, as in the test, the second insert waits for it instead and can get 1205. In MySQL the `ALTER TABLE` waits, and the second id is 3.

**Cause.** The reset does not wait for open writers, and continues after the highest committed id.

**Partial fix.** A reset that lowers the counter waits for the insert locks above the highest committed id. Other DDL waits behind it, as behind a `DROP TABLE`.

**Still open.** That was tried for all tables, and fails for those without a secondary index: an insert of only generated keys takes no lock through the log, so no other node
knows of it. Such a lock would add a round to each of those inserts. Never lowering the counter would break the usual reset after a `DELETE`. The wait also ends after two rounds, so constant inserts can still get 1213. Asking every node
for the ids of its open transactions remains to be tried.

A reset does not wait either if its statement also copies the table, as with `MODIFY`.

**Tests.** `autoIncrementResetSkipsTheIdOfAnOpenTransaction` in `DefinitionLockTest` and, as an expected failure, in `DefinitionKnownIssuesTest`.

**Cost.** Such a reset can wait for open inserts. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).

## Closed

Lowering the counter [locks the table](../publication-waits-for-row-locks.md), and a transaction's first insert into a table in which it has no lock takes one through the log.
That is one round for each such table, and not for each insert. A first statement needs it instead of its barrier.

Asking every node for the ids of its open transactions was rejected: a routed transaction whose node has failed is on no node, and the open transaction would still get 1213.

**Test.** `autoIncrementResetSkipsTheIdOfAnOpenTransaction` and `autoIncrementResetWaitsForEachOfOverlappingInserters` of `DefinitionLockTest`.

**Cost of that round.** At first every insert of generated keys took the lock. `SimulatedFlowControlTest` noticed: beside a transaction of 128 MiB, the slowest small one took 37 to 120 ms in ten seeds
(median 71), against 32 to 78 (median 40) before, because it passed the log twice. A table without any key has no counter that DDL can lower, so its inserts take no lock again, and those are what the simulator sends.
A transaction's first insert with `AUTO_INCREMENT` and no other index still pays the round. Only a lock that is sent but not awaited would remove it.

## A silent node

Since that lock is [weak](../weak-locks.md), a silent node may have generated an id of which no lock tells.

| Option | Verdict |
|---|---|
| Lower the counter after 1 s | The open insert shares its id with a later one, and gets 1213 in a blip. |
| Wait until the node replies or is evicted | Correct, but a minority's fault stops a statement that needs none of its rows. The commit "Let lowering AUTO_INCREMENT wait for a silent node" has it. |
| Start a new counter above the old reservations | Not built. A replay takes its ids only from the same counter, so the insert would get 1213. |
| After 1 s keep the old counter, record the requested value like an explicit id, and warn | Chosen. Ids may have gaps anyway. |

A statement that also makes another column `AUTO_INCREMENT` takes a new counter without the wait, since the old ids belong to the former column.

**Tests.** `autoIncrementResetSkipsTheIdOfATransactionOnASilentNode` and `counterThatIsKeptForASilentNodeSkipsToTheRequestedValue`.
