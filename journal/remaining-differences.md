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

`LOG2` was a quotient of logarithms in that table. It is now a series that carries its rounding errors, and 2 of 2,000 results differ. `LOG10` stays with `StrictMath` (21 of 2,000), because glibc's is not correctly rounded either.

## Stored values that depend on a session

Virtual columns and functional key parts are stored with the row. For one that reads the time zone or a setting, no stored value
is right for every reader: the planner ignores such a functional index, and a virtual column over a TIMESTAMP is computed again when it is read.

## Stored values of release 0.1.0

The first fix ignored functional indexes that call a function on a list of changed ones. That was wrong twice. The list was already incomplete
(`LOG`, and implicit conversions such as `'1.2.3'` to a date), and it left indexed virtual columns alone: a backup of 0.1.0 holds 3 for
`CEIL(LOG(3, 9))`, so a lookup of 2 missed the row. It also cost new tables their indexes for good.

Distrusting every generated value of an old table would turn a lookup by `LOWER(email)` into a scan for the whole rolling upgrade. So
`OutdatedValues` lists the expressions that have *not* changed. All others are computed on reading until the collation migration has copied
the table, and for good if the new values violate a unique key. Index entries are removed by the stored value throughout.

## Negative zero

Rows keep it, and keys do not, since it must equal zero. A covering index therefore returned zero. Treating FLOAT and DOUBLE keys as not
decodable would cost every entry of such an index a row lookup, for a sign. The scan instead looks up the row only when it has decoded a zero.

## Left as they are

- `LEFT(COALESCE('é', CAST('x' AS BINARY)), 1)` is two bytes in MySQL, which reports that string as `binary`. With `IFNULL`, or through a derived
  table, it is one byte, so this is a defect. Refusing it would refuse `COALESCE(blob_column, 'text')`.
- The last bit of a transcendental function is that of the C library, so MySQL differs from itself across platforms. Calling the local library
  would make a generated column depend on the node that wrote the row.

## LOCK=SHARED

Taking the table lock before the change would deadlock two such statements: each holds a shared lock and waits for the other's. The lock is
taken after the change is recorded as pending, which already excludes other holders. Writes in between count as preceding the statement.

## Partitions

Refusing `RANGE` and `LIST` with 1235 would have stopped dumps from loading, and real partitions would bring nothing but `DROP PARTITION`.
The definitions become a hidden check, which validation, renaming and online changes already handle. It is evaluated after the
AUTO_INCREMENT value exists. A node of release 0.1.0 reads it as an ordinary check. The check also keeps the
partitions' names and bounds, because a dump without them restored a table that accepted every row.

## Refused instead of fixed

A SET value is held as its text, and the empty member alone has the text of no member. Representing it would change every SET for a
member that almost no schema has, so storing such a value is 1235.

## A disjunction over two tables

In the shape of TPC-H Q19, every row of the first table was joined before any was rejected. The binder now adds the condition that the
disjunction implies for each table. With 5,000 and 100,000 rows the query took 225 ms before and 5 to 8 ms after (three warm runs each,
first-tier compiler only, on a busy machine).
