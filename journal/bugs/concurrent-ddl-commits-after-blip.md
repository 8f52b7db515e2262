# After a blip under load, two conflicting DDL statements both committed

**Found by** an independent test of the core.

**Symptom.** `CREATE TABLE` was delayed by packet loss while its database was dropped and 300,000 keys were written. Both statements succeeded.

**Cause.** Edits of the catalog conflict through the id sequence, which most of them write unchanged. The resubmission of the delayed writeset compared values.

**Fix and cost.** See [the descriptor fence](old-transaction-passes-descriptor-fence.md).

**Test.** `CatalogFenceTest.editThatIsDelayedBeyondTheWindowFailsAfterAnother`.
