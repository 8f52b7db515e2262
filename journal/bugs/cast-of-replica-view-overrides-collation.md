# A cast in a replica's view overrode other collations

**Found by** the author of [the fix that caused it](replica-view-loses-collation-of-cast.md), before any release had the bug (`cast_of_replica_view_overrides_collation`). On the replica, `name = BINARY 'A'` was true for
a view's `CAST('a' AS CHAR)`. On MariaDB, the keys of `ROLLUP` were grouped in `utf8mb4_general_ci`.

**Cause.** A `COLLATE` clause stays explicit in the columns of views, derived tables and subqueries, on both servers. Keys of `ROLLUP` got no clause, since MariaDB then returned the last group's value for NULL.

**Options** for an implicit collation, tried on MySQL 8.4 and MariaDB 10.11. `J` is an uncorrelated subquery on `JSON_TABLE` with a column of the collation, and `x` is a `VARCHAR(9)` item.

| Form | Result |
|---|---|
| A function of literals, from 487 names in MySQL's help tables | None is implicit with the literal's collation. |
| `NAME_CONST` instead of `J` | Implicit on MariaDB alone, and BlipDB could not take the view back. |
| `REPLACE(J, 'a', x)` | MySQL alone, where the type is one character too short unless padded. BlipDB would leave it explicit. |
| `ELT(1, UNHEX(HEX(x)), J)` | Right on all three, as `VARCHAR(144)`. NULL on MariaDB above half of `max_allowed_packet`. Converting the digits to `ascii` gives `VARCHAR(36)`, but a binary value in BlipDB. |
| `ELT(1, JSON_UNQUOTE(JSON_QUOTE(x)), J)` | Right on all three, as `VARCHAR(56)` on MySQL and `VARCHAR(110)` on MariaDB. Both kept every code point, and 15 MB of quotes. On MySQL, used only for `utf8mb4`. |
| `LEFT(..., 9)` to restore the length | Not tried: it would truncate after the table's column is widened. |

**Fix.** `ImplicitSelectItems` puts the `JSON_QUOTE` form around each select item whose implicit collation comes from such a cast, or on MySQL the `HEX` form for other character sets ([not on MariaDB](long-cast-of-mariadb-view-is-null.md)). The subquery needs three adjustments:

- MySQL rejects the item under `ONLY_FULL_GROUP_BY`, as no subquery equals another. A block with `GROUP BY` or `DISTINCT` therefore becomes a derived table, and is converted outside. It uses aliases, since a column list got 1054 with `ROLLUP`.
- MySQL materializes the view, and any view on it, and then cannot update them. They are logged with `ALGORITHM=MERGE`.
- MariaDB matches a key that has `COLLATE` with its select item only by position, so the key is logged as that. This also repairs `ROLLUP`. An expression around a computed key of `ROLLUP` is wrong on MariaDB with or without a clause.

**Test.** `castInAViewYieldsToABinaryOperandOnTheReplica` in `ReplicationKnownIssuesTest`, and "cast columns of a logged view" in `DefinitionTransferTest`.

**Cost.** The replica declares such a column 6 to 16 times as long, and copies each value twice more. A cluster that receives the logged definition cannot write through the view (1235).
In MariaDB's form, it also rejects an `ORDER BY` that repeats the cast under `DISTINCT` or `GROUP BY`.

On MariaDB, [the clauses of literals](sorted-literal-of-mariadb-view-overrides-collation.md) had the same effect.
