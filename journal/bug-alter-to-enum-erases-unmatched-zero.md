# ALTER TABLE to an ENUM erases a zero that is no member

**Found by** the [fix for zeros that are members](bug-alter-to-enum-erases-zero.md), and confirmed by an independent test of that fix.

**Symptom.** `MODIFY sold ENUM('0', '1')` turns a `BIT` 0 or a DECIMAL `0.00` into `''`, and succeeds. MySQL 8.4 does so only outside strict mode. Otherwise it gives 1265 and keeps the table. Release 0.2.0 has the bug.

**Cause.** `RowConverter.convertValue` gives the error value to every zero that is a `BIT`, or whose text is no member.

**Not fixed.** Converting them as text was tried. A table copy does not know the SQL mode, so it then refused them in every mode.

**Test.** `SqlKnownIssuesTest.alterTableRefusesAZeroThatIsNoMember`, an expected failure.
