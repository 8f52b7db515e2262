# An interrupted follower repeats `CREATE TRIGGER` or `DROP TRIGGER`

**Found by** an independent test (`follower_repeats_trigger_definition`). Replication stopped with 1359 or 1360.

**Cause.** A later applier compared a fingerprint of the changed table, which has no triggers, and concluded that the statement had failed.

**Fix.** Only `ALTER TABLE` has several commits. For every other statement the marker commits with the effect, so its presence decides, and the fingerprint is not consulted.

**Test.** `SourceDialectTest.interruptedDefinitionOfATriggerIsNotRepeated`.
