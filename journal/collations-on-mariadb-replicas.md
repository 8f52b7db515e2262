# The collation of computed text on a MariaDB replica

## Problem

In the cluster, a literal and a function's result are coercible in `utf8mb4_0900_ai_ci`. MariaDB's equivalent is `utf8mb4_uca1400_nopad_ai_ci`, called U here.
But `SET NAMES utf8mb4` gives a session of MariaDB 10.11 `utf8mb4_general_ci`, and two coercible values of different `utf8mb4` collations get 1267. Three repairs had each caused another bug,
so the question was whether one exact form exists. The event's `collation_connection` decides a definition's literals, but nothing in the log decides those of the session that reads it.

## No exact form exists

All of this ran on MariaDB 10.11.19.

**A function's result.** A function that returns `'vip'` was declared with each of the server's 1,242 collations, and compared with the literals of a default session. It was coercible (4) in all of them.

| Return type | Result |
|---|---|
| 214 collations of `utf8mb4`, including U | 1267 |
| `utf8mb4_bin`, `utf8mb4_nopad_bin`, `binary` | Differs from `'VIP'`. |
| 656 collations of `ucs2`, `utf16` and `utf32` | 1267 with `'víp'`, and another `LENGTH`. |
| 369 others, including `utf8mb4_general_ci` | The 78 that answer these probes rightly cannot hold all of Unicode, since they belong to other character sets. |

**A view's column** needs U with a coercibility between that of a column (2) and a literal (4), or below a literal. The 927 function names and keywords were called with one to four arguments from coercible U, explicit U,
system constants, a number and NULL. None of the 23,147 valid calls returned U with another coercibility than 0 or 4. `DATE_FORMAT` can return 3, but in the collation of the reading session.

| Column | Fails with |
|---|---|
| Explicit U | `_bin` columns and `BINARY` (wrong rows), and another `COLLATE` (1267) |
| Implicit U | Columns of other `utf8mb4` collations (1267) |
| Coercible U | Every literal of a default session (1267) |
| Coercible `utf8mb4_general_ci`, as in release 0.4.0 | The reader's own sorting, and its literals with trailing spaces, `ß` or emoji (wrong rows) |
| U's `utf8mb3` variant | Not tried. It cannot hold emoji, and conflicts with `utf8mb3` sessions or columns. |

## Decision

Text leaves a definition as in release 0.4.0, and a `COLLATE` clause goes only where it reaches no result: on an operand of a comparison, or on a sort key. The exception is literals whose equality differs between the collations,
or whose minimum or maximum does. Release 0.4.0 merged or chose them wrongly, so their column is implicit U, which turns wrong rows into a rarer error.

731 views were compared between the cluster and its replica with 11 queries each, of which the cluster answered 7,786. Most were generated from 62 query shapes and 10 expressions, chosen to depend on the collation.

| Log | Other rows | Errors | Of these, right in 0.4.0 |
|---|---|---|---|
| Release 0.4.0 | 830 | 769 | |
| Clauses on literals that sort differently | 972 | 994 | 767 with other rows, 444 errors |
| Clauses on sort keys | 39 | 504 | 158 errors, all from an implicit column beside one of `utf8mb4_general_ci` |

The queries do not sort a view's column themselves, which the second log got right and the others do not.

A second set put such literals into 29 enclosing expressions: 420 views and 4,446 queries. The three logs gave other rows for 496, 401 and 57 of them, and errors for 73, 179 and 109.
Against 0.4.0, the last has 42 more errors beside a `utf8mb4_general_ci` column, and one form stays explicit: `DATE_FORMAT` whose format is the `GREATEST` of conflicting literals (4 queries, 2 with other rows).

What failed on the way:

- A clause for every choice between conflicting literals. It made `CONCAT(name, IF(x, '', ' '))` explicit, so a choice whose result does not keep its collation now gets none.
- Removing the explicit collation again from a result. `JSON_UNQUOTE` returns `utf8mb4_bin`. `JSON_VALUE(JSON_SET('[0]', '$[0]', x), '$[0]')` works, but `DISTINCT` and `UNION` would need an outer query, which loses `ORDER BY`.
- An implicit column only if the view itself groups it. `DISTINCT` in another view then merged two emoji.
- Replacing every position after a `UNION` with a name. MariaDB renames the items of a view with a column list, and then sorted by another column. Such positions stay unchanged, and sort in `utf8mb4_general_ci`.

## Programs

A program's types are known only when it runs, so it has one collation for all literals: U, unless it can meet a function's result or a view's column. A later change of the schema can invalidate that choice, and the program then gets 1267.
Neither alternative was built. `utf8mb4_general_ci` for every program, as in release 0.4.0, gives wrong results in more programs than this gives errors. U's `utf8mb3` variant would yield to both, but replace emoji in literals with `?`.
