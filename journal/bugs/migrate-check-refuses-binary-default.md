# `migrate check` refused a binary default

**Found by** an independent test.

**Symptom.** A table with `BINARY(2) DEFAULT 0xFF80` was reported with error 1067, although its dump loads.

**Cause.** MariaDB prints the raw bytes, which the driver decoded as replacement characters.

**Fix.** `Queries` keeps such bytes, and sends their literal as a hexadecimal one.

**Test.** `MariaDbMigrationCheckTest.onlyDefinitionsThatDifferAreReported`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
