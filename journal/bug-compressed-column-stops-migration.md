# A compressed column stops the migration

**Found by** an independent test of the migration from Galera. **Open**; no fix was tried.

**Symptom.** A table with a `TEXT COMPRESSED` column passes `migrate check`, and its dump loads. Its first row event stops the follower with a `NullPointerException` in `Last_Error`. On the way back, MariaDB stops because it cannot convert the column's type.

**Cause.** The binary log library's `ColumnType.byCode` returns null for MariaDB's compressed types. BlipDB does not keep the attribute, and logs the column as an ordinary one.

**Test.** `FollowerKnownIssuesTest.rowWithACompressedColumnIsFollowed`.
