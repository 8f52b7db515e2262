# Closing the differences from MySQL

An independent comparison found 24 kinds of wrong answer, and `docs/compatibility.md` listed more. The rule is now that a difference
on valid input is fixed or refused with 1235. Every right value below was read from MySQL 8.4.2.

## Wrong guesses about MySQL

| Case | First guess | What MySQL does |
|---|---|---|
| `FLOAT(10,2) = 24.95e0` | A rule of the comparison | Constant folding of conditions: true in `WHERE`, false in the select list. Folding the limits of `BETWEEN` too was wrong: only `BETWEEN x AND x` matches, because it is rewritten to `=`. |
| A TIME column against a DATETIME | The date is kept for interval arithmetic | It is kept for anything that depends on the clock, and dropped for literals. Lifted literals had the variability of `NOW()`, so `Variability.PARAMETER` now separates them. |
| `INSTR('soirée', 'ee')` | Accents are significant | `é` matches `è`. The match must have as many bytes as the target. |
| A run of 12 or more digits as a TIME | An invalid DATETIME, so NULL | Only with 12 or 14 digits; a longer number is clamped. |

## Transcendental functions

`CEIL(LOG(3, 9))` was 3, because `StrictMath` (fdlibm) is accurate to one unit in the last place and glibc nearly always rounds
correctly. `Math` is not the same on every node, which generated columns need. Hipparchus's `FastMath` is plain Java.
Results that differ from MySQL's, of 2,000 random arguments from 0 to 50:

| `LN` | `EXP` | `POW` | `SIN` | `COS` | `TAN` | `ATAN` | `ASIN` | `ACOS` | `LOG2` | `LOG10` |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 1 | 2 | 2 | 2 | 2 | 0 | 4 | 1 | 154 | 165 |

`LOG2` is a quotient of logarithms, exact for powers of two. `LOG10` stays with `StrictMath` (21 of 2,000), because glibc's is not correctly rounded either.

## Stored values that depend on a session

Virtual columns and functional key parts are stored with the row. Recomputing them on upgrade would not help, since no stored value
is right for every reader. Instead the planner ignores a functional index whose expression reads the time zone or a setting, or calls a
function whose results have changed, and a virtual column over a TIMESTAMP is computed again when it is read. Index entries are still
removed by the stored value, so tables of release 0.1.0 need no migration.

## Partitions

Refusing `RANGE` and `LIST` with 1235 would have stopped dumps from loading, and real partitions would bring nothing but `DROP PARTITION`.
The definitions become a hidden check, which validation, renaming and online changes already handle. It is evaluated after the
AUTO_INCREMENT value exists. A node of release 0.1.0 reads it as an ordinary check.

## Refused instead of fixed

A SET value is held as its text, and the empty member alone has the text of no member. Representing it would change every SET for a
member that almost no schema has, so storing such a value is 1235.

## A disjunction over two tables

In the shape of TPC-H Q19, every row of the first table was joined before any was rejected. The binder now adds the condition that the
disjunction implies for each table. With 5,000 and 100,000 rows the query took 225 ms before and 5 to 8 ms after (three warm runs each,
first-tier compiler only, on a busy machine).
