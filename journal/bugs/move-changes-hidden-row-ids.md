# A move changed the ids of rows without a primary key

**Found by** an independent test of the core.

**Symptom.** A routed transaction inserted into a table without a primary key, and read its row with `FOR UPDATE SKIP LOCKED`. After a blip it lost its locks and got 1213.

**Cause.** The replay generated another hidden row id, and in a move `SKIP LOCKED` chooses only the keys that the original statement has locked.

**Fix.** A recorded statement derives its row ids from one start value, which is among its `StatementInputs`. Earlier releases ignore that input.

**Test.** `SessionMoveFaultTest.moveKeepsTheIdsOfRowsWithoutAPrimaryKey`.

**Cost.** One more input in the record for each such statement, as for `AUTO_INCREMENT`. The last 8 bytes of these ids differ between statements, so they compress less.
A statement that ran on release 0.2.0 has no start value, and gets new ids in each move. After two moves during an upgrade, a query without `ORDER BY` can return its rows after those of later statements.
