# LOAD DATA and MariaDB's dumps dropped the text after a malformed sequence

**Found by** an independent test of dumps. `café` in a Windows-1252 file became `caf`, or, through a variable, got a replacement character without a warning. A `utf8mb3` value with a surrogate pair, which MariaDB stores, loaded as the text before it, and `migrate check` reported nothing.

**Cause:** `LOCAL` implies `IGNORE`, and dumps run without strict mode; in both a column truncates at malformed bytes. The check read both sides through a driver that replaced those bytes.

**Fix:** a malformed text field is error 1300, and nothing is loaded. Encoded surrogates are error 1300 in every mode, since no column can hold them. The check compares bytes, and reports the row.

**Same report:** a variable of a binary file keeps its bytes; a delimiter such as `0xFE` is that byte; NULL or a missing field for `TIMESTAMP NOT NULL` is the current time.

An independent test of the fix found that it also refused a field that goes to an unused variable, and that a variable lacked its file's character set. The error now comes when the variable is read.

**Test:** `LoadDataTest`, `MariaDbMigrationCheckTest`. The report had no script.

**Cost:** files that loaded with damage are now refused, until `CHARACTER SET` names their encoding.
