# Ordinary computed columns were refused with the binary log on

**Found by.** An independent test of the fixes of replication, which compared them with release 0.2.0.

**How it showed.** `ADD n INT AS (j->>'$.n') STORED` got 1235, and an expression over a column that the same statement renames or adds got 1054. The follower stopped at both, and at `DEFAULT (CURRENT_DATE)`.

**Cause.** `ReplicatedValues` judged an expression's type instead of its values, and bound it to the old columns.

**Fix.** The copy checks each computed value, and the follower computes them before the statement. A `DATETIME` converts to a `DATE` unless it is in the day's last second. Other conversions that `EqualConversions` does not list, such as `INT` to `YEAR`, are still refused.

**Tests.** `ReplicaEqualityTest.ACCEPTED_SCRIPTS`, and the cases under "Computed values" in `SourceDialectTest`.

**Cost.** The follower may scan the table once more. Not measured.
