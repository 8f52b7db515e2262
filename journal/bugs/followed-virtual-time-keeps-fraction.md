# A followed virtual TIME keeps a fraction that MariaDB drops

**Found by** an independent test of the [fix of stale virtual values](follower-stops-at-stale-virtual-value.md), which exempted this column from the comparison.

**Symptom.** A virtual `TIME(3)` column with `TIME(sold_at)` of a `DATETIME(3)` is `03:04:05.000` on MariaDB, and silently `03:04:05.678` on its follower.

**Cause.** MariaDB stores the expression as `cast(sold_at as time)`. `CommonSignatures` trusts `TIME` for every DATETIME.

**Open** as part of `followed_virtual_column_differs`. No fix was tried. The signature could exclude an operand with fractional digits.

**Test.** `MariaDbFollowerTest.virtualTimeOfAFractionalDateTimeIsEqualOrStopsReplication`, expected to fail.

## Closed

`TIME` is trusted only without fractional digits, so the value is compared and replication stops. Test: `MariaDbFollowerTest.otherValueOfAFloatingPointOrTemporalVirtualColumnStopsReplication`.
