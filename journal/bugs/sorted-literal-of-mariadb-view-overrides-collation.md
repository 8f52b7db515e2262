# A view's literals overrode other collations on a MariaDB replica

**Found by** an independent test (`sorted_literal_of_mariadb_view_overrides_collation`), before any release had the bug. A view's `IF(..., 'in_use', 'inactive')` matched other rows of a `_bin` column on the replica,
a `UNION` with that column lost rows, and a view that joined it under another `COLLATE` stopped replication.

**Cause.** [Literals that `utf8mb4_general_ci` sorts differently](logged-view-rejects-filter-on-mariadb.md) got a `COLLATE` clause, which stays explicit in the view's column. So did the operands of `GREATEST` and `REGEXP_REPLACE`, and a cast in `JSON_OBJECT`.

**Fix.** No clause reaches a result column. `SortKeyCollations` puts it on the sort key instead, which also sorts function results and the columns of other views. `ConflictingLiterals` finds the few literals
that need the cluster's collation themselves, and their column becomes implicit, like that of a cast. See [the options and their numbers](../collations-on-mariadb-replicas.md).

**Test.** `sortedLiteralOfAViewYieldsToABinaryOperandOnAMariaDbReplica` in `ReplicationKnownIssuesTest`, and "literals of a logged view yield to columns" in `DefinitionTransferTest`.

**Cost.** A query on the replica sorts such a column in `utf8mb4_general_ci`, as in release 0.4.0. The replica evaluates a sorted item twice. An implicit column gets 1267 with a column of another
`utf8mb4` collation (`logged_definition_mixes_collations_on_mariadb`). More views name a collation that BlipDB lacks, which matters if they are copied back.
