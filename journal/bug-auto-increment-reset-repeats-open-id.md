# Resetting AUTO_INCREMENT repeats the id of an open transaction

**Found by** an independent test of fixes. Still open; no fix was tried.

**Symptom.** A transaction inserts a row and gets id 2. Another session runs `ALTER TABLE ... AUTO_INCREMENT = 1`, inserts, and gets id 2 too. The first gets 1213 at `COMMIT`.
If the first has locked its key, as in the test, the second insert waits for it instead and can get 1205. In MySQL the `ALTER TABLE` waits, and the second id is 3.

**Cause.** The reset does not wait for open writers, and continues after the highest committed id.

**Test.** `DefinitionKnownIssuesTest.autoIncrementResetSkipsTheIdOfAnOpenTransaction`, which is expected to fail.
