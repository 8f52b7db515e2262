# A replica stops at a table that needs its row format

**Found by** an independent test of [the fix for row formats](replica-stops-at-row-format.md), which caused it. That fix stays, because replicas with default settings stopped without it.

**Symptom.** A MySQL or MariaDB replica with `innodb_default_row_format = COMPACT` stops with 1709 at a key above 767 bytes, although the table has `ROW_FORMAT = DYNAMIC`.
A MySQL replica stops with 1478 at a compressed table in a tablespace with `FILE_BLOCK_SIZE = 8192`. Both accept the client's own statement.

**Cause.** `TableOptionParser` logs every `ROW_FORMAT` and `KEY_BLOCK_SIZE` as the default, including the values that InnoDB accepts.

**Fix.** `ROW_FORMAT` is logged as `DYNAMIC`, whose limits are BlipDB's, and `TABLESPACE` as `innodb_file_per_table`. A replica that lacks the tablespace no longer stops either.

**Test.** `BinaryLogTest.replicaWithAnotherDefaultAppliesAnyRowFormatAndTablespace`, with both real servers.

**Cost.** A replica does not put a table into a shared tablespace.
