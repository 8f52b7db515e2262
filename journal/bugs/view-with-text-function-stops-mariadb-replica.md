# A view with a text function stopped a MariaDB replica

**Found by** an independent test (`view_with_text_function_stops_mariadb_replica`), before any release had the bug. The replica stopped at a view with `UNION` or `REPLACE` of a stored function's result and a literal.
`WHERE get_label(id) = 'vip'` got 1267, as did an outer filter on a view that filters a grouped, computed column.

**Cause.** MariaDB makes a function's result coercible, and combines coercible values only if their collations are equal. Results were logged with the equivalent of `utf8mb4_0900_ai_ci`,
but sessions and [logged views](logged-view-rejects-filter-on-mariadb.md) have `utf8mb4_general_ci`. For `x = 'a' COLLATE c`, MariaDB also substitutes the literal for `x` in the conditions that it pushes down, where it is coercible again.

**Fix.** A result of the default collation is logged as `utf8mb4_general_ci`, as in release 0.4.0. That alone would move 1267 into its callers, so `LoggedProgramCollation` gives that collation to a program that reads a view or
may call such a function. Its variables and casts keep the cluster's. In a view's comparison, a column now gets the clause instead of the literal.

**Rejected.** Converting the calls in views would have left 1267 in plain queries. A `COLLATE` on each call in a program would override the columns that it is compared with, and needs the type of a function that a dump defines later.

**Test.** `textResultOfAFunctionIsFilteredOnAMariaDbReplica` in `ReplicationKnownIssuesTest`, and "text results of logged functions" and the view `sold_total` in `DefinitionTransferTest`.

**Open.** Outside a view's comparisons, the results and those programs' literals compare in `utf8mb4_general_ci`, as in release 0.4.0 (`function_result_has_general_collation_on_mariadb`). [No return type is exact](../collations-on-mariadb-replicas.md).
