# A functional index of 0.2.0 differs from its table until it is migrated

**Found by** a check of the recorded `old_functional_index_values`: 17 functional indexes on text and JSON, filled by release 0.2.0 outside strict mode with malformed dates and numbers, and read after the upgrade through the index and by a scan.

**Symptom.** The recorded case, a truncated date, is gone since the [table migration](../table-migration.md): 16 indexes agreed with their tables before and after it. But until its table was migrated,
an index on `JSON_VALUE(j, '$.a' RETURNING SIGNED)` missed the rows with `"1.7"` and `"20260102 "` for `IS NULL`.

**Cause.** `StableExpressions` counted that expression as unchanged, although [release 0.3.0 changed it](json-table-rounds-numeric-text.md).

**Fix.** It no longer does for tables of 0.2.0. Until the migration, queries do not use such an index, and writes wait if it is unique.

**Test.** `ValueMigrationTest.functionalIndexOfChangedConversionEqualsItsTable`.
