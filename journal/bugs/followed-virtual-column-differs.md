# A followed virtual column has other values

**Found by** an independent test of the follower's fixes.

**Symptom.** A virtual `JSON_ARRAY(details)` has `[1.50]` on MariaDB and `[1.5]` on the follower. Keys are sorted and long numbers rounded. `JSON_VALUE` of `true` is `1` there and `true` here.

**Cause.** Virtual columns are computed here, with MySQL's JSON functions, and their definitions are not checked.

**Fix.** Equal values would need MariaDB's JSON functions, which work on the text. So replication stops instead: `RowEventTarget` compares each virtual value with the after-image,
and `ALTER TABLE` of a table with rows may add only the expressions that are allowed for a stored column, or [a JSON member with equal values](follower-stops-at-new-json-column.md). `migrate check` already compares the rows of a dump.

**Cost.** Replication stops where it continued with other values, and at a new virtual column with an unlisted function even if its values would be equal. A `STORED` column takes the source's values.

**Open** if the row image omits the column, as with `binlog_row_image = MINIMAL`, because the log then has nothing to compare. Floating-point and session-dependent columns are not compared.

**Tests.** `MariaDbFollowerTest.otherValueOfAVirtualColumnStopsReplicationUntilItIsStored`, `virtualColumnThatCouldDifferForExistingRowsStopsReplication` and `virtualColumnsWithEqualOrSessionDependentValuesAreFollowed`;
for the open part, `virtualColumnThatARowImageOmitsHasTheValueOfTheSource`.

## Closed

[Partial images stop replication](minimal-replace-keeps-omitted-column.md). Floating-point values are compared within 4 units in the last place. A session-dependent column is exempt only if
all its operations are equal under equal settings, and is otherwise compared like any other, which can stop at a writer with another time zone.
Test: `MariaDbFollowerTest.otherValueOfAFloatingPointOrTemporalVirtualColumnStopsReplication`.
