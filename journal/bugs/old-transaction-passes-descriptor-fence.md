# A transaction older than the window passed the catalog's fences

**Found by** an independent test of the core, together with [two conflicting DDL statements that both committed](concurrent-ddl-commits-after-blip.md).

**Symptom.** A transaction stayed open while 300,000 unrelated keys were written. Its `DELETE` then orphaned the rows of a foreign key that had been added meanwhile, or its
`INSERT` committed under another session's `LOCK TABLES`.

**Cause.** Those operations fence open writers by writing a descriptor unchanged. Beyond the window the origin compares values, and saw no change.

**Fix.** For catalog keys the comparison asks which keys were written, from [a record of each key's last write](old-import-fails-after-unrelated-table-locks.md).
This is the origin's decision, so it needs no cluster version, and it covers every present and future fence, which a counter beside each
descriptor would not.

**Test.** `CatalogFenceTest.writerFromBeforeTheWindowFailsOnlyAtItsOwnFence`.

**Cost.** The memory of that record. Speed was not measured.
