# Independent test of the fixes to queries and conversions

The question was whether a statement that release 0.3.0 and MySQL 8.4 answer alike still gets that answer.

## What was run

Each statement ran on MySQL 8.4, MariaDB 10.11, release 0.3.0 and this release, as real processes.

| Subject | Cases | Clients and schemas |
|---|---|---|
| Optional filters, conditionals, time arithmetic and searches with parameters | 224, in 3,912 comparisons | PyMySQL, `PREPARE`, mysql2, PDO and both Connector/Js; `utf8mb4`, `utf8mb3` and `latin1` |
| Exports with a header row, computed zeros, user variables, mixed collations, the year 0 | 230, in 705 comparisons | PyMySQL and mysql2; the same schemas |
| Ids beside text, cascading deletions, recursive queries | 79, and 35 conditions of an anchor | PyMySQL, mysql2, Connector/J |
| Plans of a numeric index beside text, on 20,000 rows | 40 | No lookup became a scan, and 9 scans became lookups |
| Views and generated columns that 0.3.0 had stored, after an upgrade of its data directory | 233 | Reads, writes, repairs by `ALTER TABLE`, and `mysqldump` |

## What had regressed, and its fix

| Finding | Fix |
|---|---|
| Connector/J answers a failed `PREPARE` by sending literals. The refusal of a date conditional as a number therefore gave no error, but the year: `COALESCE(?, day) >= 20260201` lost its rows. | `PlaceholderResults` refuses at execution, and accepts NULL and a value with the conditional's own fields. |
| `'19.989999999999998' = 19.99` had become false. MySQL and MariaDB both compare a DECIMAL with text as doubles. | Text is exact only beside integers, and DECIMALs without a fraction or of over 15 digits. |
| The zero of a grouped or windowed `SUM` had lost its scale in JSON and text. | Such a `SUM`, `MIN` or `MAX` pads a zero, as MySQL's temporary table does. |
| `IF(@previous = name, ...), @previous := name` and `@list := CONCAT_WS(',', @list, name)` were 1235 without an initialization. | An unset variable is text like a placeholder, as in MySQL. Only invalid bytes are refused. |
| An export with a header row was 1235 if it sorted or filtered by an average or quotient, or had a FLOAT column. | These have MySQL's digits. |
| `day >= COALESCE(?, day)` with `''` was 1235. | It is NULL, as in MySQL. |
| `CONCAT('$', COALESCE(price, ?))` was 1235. | It has the scale of the column, as on MariaDB and when it is selected. MySQL pads it to 30 digits. |
| `name REGEXP ?` with an emoji was 1267 for `utf8mb3`, and `TIMESTAMP(day, NOW())` was 1235. | Both are accepted. |
| A stored view with an overlong literal failed `SHOW CREATE VIEW`, and so a whole dump. | `QueryRewriter` parses stored text with its exemption. |

Three differences were older. `FIELD(id, '9007199254740993')` found no position, and now compares exactly. A variable lost its type with
NULL, so `COALESCE(@name, 'a') = 'A'` was false. A quotient that a `UNION` cuts off at the length of its text had another number of digits
after a single-digit operand; every such cut is now refused, although it was right for longer operands, as in `price / 3 / 7`.

## Tried and reverted

- Strict evaluation of the conditions of a recursive query. It gave MySQL's error in 8 of 41 comparisons, but failed 18 that MySQL answers, such as
  `id = 'abc'` and `note = 0` for a `TEXT`. MySQL's error also depends on the index that it takes, which `inconsistent.txt` shows. The warning is MariaDB's behavior.
- Exempting every placeholder from the 1267 check. `CONCAT` and `FIND_IN_SET` then differed from MySQL, which substitutes a question mark or stops reading.
- Accepting `CONVERT_TZ` or `CAST` of a column as a time amount. MySQL gives NULL once that expression is also a group key.
- Showing `@total := @total + price` without padding to 30 digits. MySQL pads it too in a derived table or under a sort.

## Still refused, although 0.3.0 agreed with MySQL

A computed date of the row as a time amount; month and year arithmetic from the year 0; `@highest := MAX(id)` with `WHERE id > @highest` and
`GROUP BY`; a word as the parameter beside a number or date; `FIND_IN_SET` with a parameter outside the column's character set. Stored views
get these errors too. Stored columns and checks stop the writes to their table until `ALTER TABLE` replaces them, which worked for all six tried.

## Review of the changed tests

- The deleted passing tests of conditionals and time amounts have a refusal each in `refused.txt`. That of `FORMAT(IF(id = 1, ?, time), 0)` passes again in `equal.txt`.
- The deletions that now reach their limit assert MariaDB's answer, and are as strict as before.
- `ForcedFallbackTest` has a fallback at every use of the memory account's spill and capacity decisions in the executor. Both exclusions are
  promised behavior: ids can have gaps, and a transaction with DDL on a temporary table is not replayed. They would be narrower for single statements than for whole scripts.
