# A MariaDB replica rejected filters on a view's computed text

**Found by** an independent test (`logged_view_rejects_filter_on_mariadb`), before any release had the bug. With default settings, `WHERE state = 'sold'` on a view's `IF(..., 'free', 'sold')` got 1267.

**Cause.** [The view was logged](logged-program-loses-sql-mode.md) under the equivalent of `utf8mb4_0900_ai_ci`. MariaDB does not compare literals of two collations, and its default session has `utf8mb4_general_ci`.
`HEX` and `DATE_FORMAT` have the collation of the reading session, so a view that compared one with a literal could not be read at all.

**Fix.** A view of the default collation is logged under `utf8mb4_general_ci`, as in release 0.4.0. `LoggedViewQuery` gives the cluster's collation to one operand of each comparison without a column,
and to the literals of results and keys if the two collations order them differently. Keeping the equivalent for each view that depends on it would have left 1267 in those with `GROUP BY` or `HEX`.
A `COLLATE` on every result would have overridden the columns that queries compare it with.

**Test.** `computedTextOfAViewIsFilteredOnAMariaDbReplica` in `ReplicationKnownIssuesTest`, and "computed text of a logged view" in `DefinitionTransferTest`.

**Cost.** A query on the replica compares such a result with its own literals in its session's collation, which ignores trailing spaces.

The fix [broke views that call text functions](view-with-text-function-stops-mariadb-replica.md).
