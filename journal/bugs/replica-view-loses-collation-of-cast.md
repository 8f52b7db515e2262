# A replica's view lost the collation of a cast

**Found by** an independent test (`replica_view_loses_collation_of_cast`). On the replica, `CAST(x AS CHAR) = 'ss'` in a view had other rows, and a join on a cast got 1267.

**Cause.** MySQL and MariaDB store a view's cast with its character set alone, so it gets their default collation. That affects every `utf8mb4` cast on MariaDB, and those of a session with another collation on MySQL.

**Options**, tried on MySQL 8.4 and MariaDB 10.11. The cluster's cast has an implicit collation (coercibility 2).

| Form | Result |
|---|---|
| `COLLATE` inside the cast | MySQL rejects it, and MariaDB drops it. |
| A built-in function around `CAST(...) COLLATE c`, with 17 argument patterns for each | None returns `c` without being explicit. Subqueries and derived tables stay explicit too. |
| `REPLACE('a', 'a', cast)` | Coercible on MySQL, so it loses to every column. No effect on MariaDB. |
| A subquery on `JSON_TABLE` with a column of that collation | Exact on both. Not built for operands: every cast would become a dependent subquery, also in join conditions and grouping keys. |
| `COLLATE` after the cast | Kept by both, but it overrides a binary or explicit operand. |

**Fix.** `LoggedViewQuery` adds `COLLATE` after each such cast, and plans the view with those clauses. If an expression, a comparison or a set operation then has another collation, it finds the
responsible casts by bisection and leaves them alone. They yield to a stronger operand, on the replica too.

**Test.** `castInAViewKeepsItsCollationOnTheReplica` in `ReplicationKnownIssuesTest`, and the scenarios of casts in `DefinitionTransferTest`.

**Cost.** While the binary log is on, a view's definition is planned once more, or twice if it needs a clause. The bisection is limited to 256 plannings, beyond which the statement gets 1235.

The clause [also reached the view's queries](cast-of-replica-view-overrides-collation.md), so result columns now use a variant of the `JSON_TABLE` form.
