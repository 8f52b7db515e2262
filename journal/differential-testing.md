# Testing against MySQL

## Problem

MySQL's manual does not determine result types, rounding or which error wins, so tests written from it repeat the implementation's guesses.

## Design

Statements are generated from grammars in text files, so that covering a function takes one line. All tables have the same column names but random
types and indexes, which keeps the grammar free of schema logic. Both servers are reached through Connector/J, so the column types are those that a
client sees. Filters cannot fail, because an overflow in WHERE would depend on the plan.

## What it found

- A grouped derived table in a join split its groups. A pushed-down equality made the planner treat a column as constant, although only the outer
  query enforced it.
- MIN and MAX of an indexed ENUM followed the index's order and not the text's.
- A TIME constant is rounded to the column's precision; a DATETIME constant is not.
- Details of FIND_IN_SET on a SET, JSON_MERGE_PATCH with NULL, ties in GREATEST, JSON escapes, and assignment to BIT, YEAR and TIME.

## Wrong guesses

- **That MySQL has one answer.** `ts = '12:30:45.5'` on a DATETIME(0) matched four rows with an index and none without. Secondary indexes are now created
  on BlipDB only, which also checks that our indexes change no answer. The grammars avoid the other MySQL defects in `docs/compatibility.md`.
- **That conda's build has stock defaults.** Its server character set is utf8mb3, which showed when it accepted VARCHAR(20000).
- **That warning numbers were worth matching.** The first run had 197 differences in 2,000 assignments, mostly 1264 against 1265 and the like. The test
  then compared only whether there was a warning. Likewise the constraint test accepted any violation error, because MySQL's choice among several depends
  on InnoDB's index order. Both relaxations were too wide; see below.

## Result on unseen seeds

Seeds 101 to 110 ran 25,000 expressions, 15,000 queries, 5,000 assignments and up to 6,000 writes. Eleven statements differed: four by defects of MySQL
(a folded `-0.5`, an unchanged row counted as changed), three in the type of `- -128` (since fixed), two in a warning for `'1e+2'` as a TIME, one in
fractional digits, and one in deleting a row that references itself.

## Independent review

An independent review judged each relaxation.

| Relaxation | Judgement |
|---|---|
| Any warning equals any other | Too wide. With exact codes, 11 of 1,000 assignments differed, all 1264 against 1265 for dates. Only that pair is now equal, for temporal columns. |
| Eleven error codes equal in the constraint test | Too wide: it equated NOT NULL, CHECK and data errors with key errors, and hid that 1364 wrongly preceded 1048. Now four key errors are equal in DML, and three conversion errors in ALTER TABLE. |
| Type widths ignored | Kept for computed values. The columns of generated tables now match in type, precision, scale and nullability. |
| An ORDER BY that contained parentheses compared unordered | An oversight, now fixed. It hid nothing. |
| Labels not compared; two driver failures equal; no bound on failing statements | Now checked. The labels of `information_schema.ENGINES` differed. |
| Indexes on BlipDB only; no row comparisons above outer joins; `MAX` of an indexed ENUM removed | Kept: these are documented answers of MySQL that depend on its plan. |
| `GROUP BY YEAR()` changed to `MONTH()` | Restored as `YEAR() + 0`, which checks the values but not the type. |
| `'-0'` and `'1.5e-1'` removed from the assignments | Not restored or run again. Negative zero is a documented difference. |

Prepared statements found a defect at once: a first execution whose parameters were all NULL failed with 1210. They have one new
relaxation: values compared with a TIME column stay literals, because BlipDB rounds a parameter as it does a literal.

Fresh seeds were 101 to 107 before the changes, 201 to 204 (prepared queries and constraints) during them, and 301 to 303 after.
Eight cases differed. Five are MySQL's: three unchanged upserts counted as changed, the folded `-0.5`, and `unsigned >= ?` with a negative
parameter, where MySQL contradicts its own text protocol. FIND_IN_SET ignored trailing spaces, and is fixed. Two are documented: ALTER TABLE
refuses 0 for an ENUM, and a quotient as a string has fewer digits.

Scripted application SQL found worse defects than the seeds did, because the grammars have no session state and run no tools:

- `SET @t = 0; SELECT @t := @t + price` rounded the running total to an integer at each row.
- `mysqldump --all-databases` succeeded with an empty dump, because `mysql` was not listed after the application's database.
- A restored `1990-00-00` became the zero date. It is now refused.
- `(SELECT 1/3) * 3` was 0.9999.

MySQL gave two wrong, empty answers through functional indexes: `YEAR(d) BETWEEN 1991 AND 3000`, and `IFNULL(b.x, 0) = 0` above an outer
join. The script uses 2100, and `PlanChoiceTest` has the outer join.

## Removing relaxations

Random seeds reach a given pair of operand types rarely, so two spaces were enumerated, with scripts that are not in the repository:
22,512 assignments of a value to a column type, and about 9,900 combinations of an operator with operand types. Of the combinations, 614 differed
and 201 still do, mostly with BIT, YEAR or TIME operands.

| Relaxation | Now |
|---|---|
| Warning 1264 equals 1265; error 1406 equals 1265 in ALTER TABLE | Removed. |
| Four key errors are equal; 1138 equals 1265 in ALTER TABLE | Kept: they reflect InnoDB's index order and whether it copied the table. |
| Widths of computed values; TIME parameters stay literals | Kept. |
| Row counts of schema changes are ignored | Extended to CREATE INDEX and DROP INDEX. |
| Negative values compared with an unsigned column stay literals | New: MySQL's two protocols disagree. |

Short seeds (`-Ddifferential.lengthPercent=10`) cover more schemas in the same time. The wrong answers that they found, all fixed, include JSON values in CASE and BETWEEN,
quotients read through views, months in TIMESTAMPDIFF, invalid dates in BETWEEN and IN, and an upsert that updated a row where MySQL reports a missing parent.
In the last batch before the final one, 13 of 15 differences were defects of MySQL: the type of `NULLIF(constant, bigint)`, a binary collation in the argument
of SHA2, GROUP_CONCAT of empty strings, and a fractional bound rounded by an index. The grammars now avoid them, so they do not test those forms.

The final batch was 640 unseen short seeds (160 each from 21000, 22000, 23000 and 24000), or 5,760 generated test cases. Two differed.
Seed 21006 has equal values but DECIMAL instead of BIGINT for `FLOOR((i DIV n) / 2147483647)`, which is not fixed. In seed 21048 MySQL matches
the integer 3 with `'2.5'` in a nested outer join.

## Second independent review

| Relaxation | Judgement |
|---|---|
| Row counts of CREATE INDEX and DROP INDEX | Kept. It hides a harmless difference: on a temporary table MySQL counts the copied rows, and BlipDB reports 0. |
| Negative values for an unsigned column stay literals | Not confirmed: with `PREPARE` and `EXECUTE`, MySQL answered as for the literal. |
| TIME parameters stay literals | It hid a second difference besides rounding: in MySQL an invalid time parameter is NULL, or error 1292 in a write. |
| No `-0.5` in filters; digests only of a `CONCAT` | Kept. Both defects reproduce on MySQL alone, the second also for MD5 and SHA1. |

The other narrowed grammar rules were read, but their defects were not reproduced again.

The type of FLOOR of a quotient and the rounding of TIME parameters were then fixed. Valid times, and negative values for unsigned columns,
are now bound as parameters. On 100 unseen short seeds (50 each from 31000 and 32000), 525 of 900 test cases ran before a timeout; text queries,
text writes, temporary tables and most prepared writes were not reached. One differed, and is not fixed: in seed 31048, `JSON_TYPE` of a
TIMESTAMP value is `DATETIME` instead of `TIMESTAMP`.

## The operand matrix

The enumeration of operand types is now `operands.grammar`: 51,357 expressions over six rows, and 1,530 filters that BlipDB answers through
indexes. Sixteen expressions share a query, and are sent singly only if it fails or differs, so the test takes 12 to 15 s.
A first version of 43,990 cases had 1,134 differences. A few rules explain most:

- A constant that is compared with a YEAR or temporal column is first stored in the column's type. If it does not fit, MySQL compares the column's
  number or text. Literals are parameters of shared plans, so the choice is known only at run time. Two comparisons with a run-time switch would have
  lost the index; instead a binary search finds the constant's position, and represents it as a value one nanosecond off the microsecond grid.
  Dates such as `2024-02-31` and `2024-03-00` use the same representation.
- `CASE`, `FIELD`, and the tested operand of `IN` and `BETWEEN`, convert no constants.
- A comparison rounds to the larger scale if both operands have one. `price = 19.99` was false for a FLOAT(10,2), the worst wrong answer found,
  and no grammar had such a column.

410 expressions are excluded by template, and 132 of them differ. In 55, MySQL's `NULLIF(constant, column)` returns the converted constant, such as
719407022080 for `'10:30:00'`. Most others are cases in which MySQL contradicts itself, or differ only in the type of a NULL. They are listed in
`docs/compatibility.md` and not refused: the same forms are right for other values.

### Replaying regression scripts

The statements of MariaDB's regression scripts (Debian's `mariadb-test-data`, 277 files, 37,748 statements) were sent to MySQL 8.4 and BlipDB by a script
that is not in the repository. People had chosen these cases, and they found what the grammars could not: the FLOAT comparison,
`true` instead of 1 for `JSON_ARRAY(IF(c, TRUE, FALSE))`, a `UNION` of two ENUM types that kept the members of the first, and an `ALTER TABLE` that
renumbered the id 0 under `NO_AUTO_VALUE_ON_ZERO`, as in every export of phpMyAdmin that has such a row. BlipDB refuses 392 statements that MySQL accepts, accepts 260 that it
refuses, and gives another error code for 320. Another 336 results differed.

At first only a sample of each file's differences was read, on the guess that the rest were extreme literals and defects of MySQL. Reading all 336 and 260
showed that the worst cases occur once each: `SET id = DEFAULT` stored NULL in an AUTO_INCREMENT primary key, and a self-join UPDATE that changed the key through
one alias dropped the other's assignments. Variations of these two found the same loss through a cascade, and a pending id that an INSERT read as NULL instead of 0.
Causes were assigned by reading each statement and both results; about a quarter were traced through their scripts, and fewer reduced.

| Cause of a differing result | Count |
|---|---|
| Fixed: NULL key (1), common type of `BETWEEN` and `IN` (4), week formats (2), `FOUND_ROWS()` with an offset (1), computed DECIMAL against a string (1) | 9 |
| A defect of MySQL, or an answer that depends on its plan | 71 |
| An earlier statement that only one server accepted | 52 |
| Malformed or extreme times, the year 0, rounding to midnight | 47 |
| Extreme numbers | 34 |
| Unspecified order of rows or ties | 27 |
| Gaps in AUTO_INCREMENT values | 23 |
| The setup: account names, time zone tables, the MEMORY engine | 12 |
| Displayed scale, or the sign of zero | 11 |
| BIT in `GROUP_CONCAT` | 10 |
| JSON paths and `JSON_TABLE` | 7 |
| Quoted integers (6), user variables (6), mixed temporal branches (6), invalid ENUM values (4) | 22 |
| `FOUND_ROWS()` after a write (3), `LAST_INSERT_ID()` through a view (3), `ROLLUP` (2), a copied default, a row `IN` list, a binary `REGEXP` | 11 |

| Why MySQL refuses a statement that BlipDB accepted | Count |
|---|---|
| Fixed: a key changed through one of two aliases (3), an overflowing variance (2) | 5 |
| A restriction on the form of a query | 101 |
| A restriction on a definition or storage option | 55 |
| An invalid value, mostly a constant that BlipDB never evaluates | 37 |
| An extreme number | 19 |
| A defect in MySQL's views or derived column types | 17 |
| Conflicting collations | 12 |
| An ambiguous name or grouping | 11 |
| The setup, or an earlier difference | 3 |

After those fixes, the 114 files that had differences give 328 differing results and 255 accepted statements. One result is new: MySQL answers one `BETWEEN` of a string
and a date differently with and without an index, and BlipDB now matches the answer without.

### Unseen seeds

Of 150 short seeds from 44000 (1,528 test cases), two differed and are fixed: a varying string is cast to DATE for a comparison, and the selected
branch of `IF` is converted directly. A run from 45000 was stopped after 1,055 test cases. Two differed. Both reduce to cases in which
MySQL contradicts itself, so the seeds still fail:

- 45051: a TIME column holding `01:02:03` equals the parameter `'01:02:03.456789'` through the automatic index of a derived table, but not in the select list or on the table itself.
- 45070: with `v = 1` and an empty `b`, `a LEFT JOIN b ON TRUE WHERE (v, s) NOT IN ((2, 2), (3, 3))` returns no row, although the condition is 1 in the select list.
  With `COALESCE` around the seed's condition, MySQL returns BlipDB's rows.

### Wrong guesses

- **That InnoDB checks keys in the order of their creation.** It does so after `ADD UNIQUE`, and that order was implemented. Seed 43030 then differed:
  the next `ALTER TABLE`, or a restart, reloads the indexes in the order of `SHOW CREATE TABLE`, which BlipDB had used all along. The change was reverted.
  The grammar now adds the index with `ALGORITHM = COPY`, and the four key errors are no longer equal.
- **That an invalid TIME parameter is always NULL**, and that a negative parameter for an unsigned column is always taken as the literal. Each
  holds in most statements, but 200 seeds gave two and three exceptions. Both stay literals in the test.
- **That the parser can look ahead freely.** A scan for the comma of `INTERVAL(a, b)` overran the eight-token ring buffer. Only the replay noticed.

### Not done

Further collations and character sets are the most frequent refusal in the replay. They change index keys and the catalog, so they need a second cluster version.

## Real applications

Applications found what no grammar did, because they parse the server's metadata: Rails, for example, depends on the parentheses of a CHECK clause.
These were run by hand against both servers, and are not part of the suite.

| Software | Result |
|---|---|
| SQLAlchemy's and Alembic's dialect suites | 788 tests passed at first. Now 1,428 pass and 95 fail, as on MySQL. |
| Rails (218 migrations of Redmine), WordPress, Laravel, Knex, Sequelize, TypeORM, MikroORM, Liquibase, jOOQ | Work. |
| Django | Worked, except `Chr` and EXPLAIN ANALYZE. Both were added later, without running Django again. |
| Schemas of Icinga, Roundcube, Zabbix and MediaWiki | Load, except triggers and full-text indexes. |
| 23 variants of a dump and 68 of a CSV file | As on MySQL, except dates such as `22.01.2020`. |

Prisma and graphical clients were not run; only hand-written queries in their style were.
