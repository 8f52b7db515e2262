# A replica stops at a table that needs its row format

**Found by** an independent test of [the fix for row formats](bug-replica-stops-at-row-format.md), which caused it. That fix stays, because replicas with default settings stopped without it.

**Symptom.** A MySQL or MariaDB replica with `innodb_default_row_format = COMPACT` stops with 1709 at a key above 767 bytes, although the table has `ROW_FORMAT = DYNAMIC`.
A MySQL replica stops with 1478 at a compressed table in a tablespace with `FILE_BLOCK_SIZE = 8192`. Both accept the client's own statement.

**Cause.** `TableOptionParser` logs every `ROW_FORMAT` and `KEY_BLOCK_SIZE` as the default, including the values that InnoDB accepts.

**Open.** No fix was tried.

**Test.** Two expected failures in `ReplicationKnownIssuesTest`.
