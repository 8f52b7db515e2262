# A followed virtual column has other values

**Found by** an independent test of the follower's fixes.

**Symptom.** A virtual `JSON_ARRAY(details)` has `[1.50]` on MariaDB and `[1.5]` on the follower. Keys are sorted and long numbers rounded. `JSON_VALUE` of `true` is `1` there and `true` here.

**Cause.** Virtual columns are computed here, with MySQL's JSON functions, and their definitions are not checked.

**Open.** No fix was attempted.

**Test.** `MariaDbFollowerTest.virtualColumnHasTheValueOfTheSource`.
