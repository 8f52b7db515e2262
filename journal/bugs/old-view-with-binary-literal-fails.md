# A view of release 0.1.0 with a binary literal failed

Found by an independent test of the upgrade. A view with `CRC32(CONCAT(section, 0xFF))` worked in release 0.1.0, and then failed with 3854.

**Cause:** that of [the same bug in tables](upgrade-makes-table-unreadable.md), whose fix left views out.

**Fix:** a view without a stored collation is one of release 0.1.0, and is bound by the old rule, for reads and writes. Doing so for all views was
rejected, because MySQL refuses such a literal.

**Test:** `ReleasedDataTest.viewWithABinaryLiteralKeepsItsResult`.

**Cost:** a newer view that such a view reads is bound by the old rule too.

**Since 0.4.0** no view has old rules. Such a view gets 3854 until it is replaced; see the [table migration](../table-migration.md).
