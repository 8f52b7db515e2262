# A default expression of an earlier release blocks the writes of its table

**Found by** an independent test of the [fix of date suffixes](datetime-suffix-is-dropped.md), which caused it.

**Symptom.** Releases 0.1.0 and 0.2.0 accept `DEFAULT (TIMESTAMP '2026-01-02 03:04:05-00:00')` and `DEFAULT (TIME '2026-01-02 03:04:05')`, which MySQL refuses.
After the upgrade, every `INSERT`, `UPDATE` and `DELETE` of that table gets 1525. Reads work, and `ALTER TABLE ... ALTER column DROP DEFAULT` repairs it. A constant default is not affected.

**Cause.** `Column.usesVersion3Rules` holds only for generated columns, so a default expression is bound by the current rules. Every write binds it.

**Fix.** A stored default with a literal that the current rules refuse is bound by the rules of release 0.2.0. DDL still refuses such a literal.

**Test.** `UpgradeKnownIssuesTest.tableWithADefaultOfAnEarlierReleaseIsWritable`.

**Cost.** Such a default is bound twice. DDL still checks it by the current rules, so drop it before altering its table.
