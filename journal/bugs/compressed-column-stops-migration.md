# A compressed column stops the migration

**Found by** an independent test of the migration from Galera.

**Symptom.** A table with a `TEXT COMPRESSED` column passes `migrate check`, and its dump loads. Its first row event stops the follower with a `NullPointerException` in `Last_Error`. On the way back, MariaDB stops because it cannot convert the column's type.

**Cause.** The binary log library's `ColumnType.byCode` returns null for MariaDB's compressed types. BlipDB does not keep the attribute, and logs the column as an ordinary one.

**Fix.** `CompressedColumns` decodes both types, and `TokenTranslator` removes the attribute from followed definitions.

**Cost.** The way back needs `slave_type_conversions = ALL_NON_LOSSY` on MariaDB, as the guide and `migrate check` now say. With it, a manual run of inserts, updates and deletes left equal rows in five compressed columns.

**Tests.** `MariaDbFollowerTest.rowWithACompressedColumnIsFollowed` and `everyFormatOfACompressedValueIsDecoded`.
