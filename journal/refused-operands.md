# One table of refused operand combinations

**Problem.** Eleven known issues, and about twenty lines of the compatibility page, were conversions that silently differed from MySQL 8.4. Most were remainders of earlier fixes.
An `Expression` has one type, but in MySQL the reader of a value chooses the conversion, and a temporary table changes it again. A cross of 12 column types, 9 expressions, 6 query forms and 5 readers
(3,240 queries) differed in 46.

**Decision.** Each case was run on MySQL 8.4 and MariaDB 10.11, and then put in one of three groups. `OperandComparisonTest` has a file for each.

| MySQL's answer | BlipDB | File |
|---|---|---|
| Follows a rule that is simple to state | Gives that answer or error | `equal.txt` |
| Depends on the reader of the value, or on details of a temporary table | Error 1235 from `RefusedOperands`, with a form that works | `refused.txt`, which also runs each recommended form on both servers |
| Changes with an optimizer hint or an equivalent spelling | Always one of its answers | `inconsistent.txt`, which asserts both |

**Options.**

- *Refuse by operand types when binding.* Chosen only for conditionals with placeholders, which no stored definition can have. Elsewhere a stored view would no longer open, and
  `ratio UNION 'x'` would fail for 2.5, whose text is the same in every reading. So most refusals wait for an affected value. The cost is that such an error can come after some rows of a result.
- *Imitate the reader's conversion.* The earlier fixes did so, with the client's original value in `DeferredValue` and a syntax analysis in `TimeAmounts`. Both are deleted. The cases of
  `IF(c, ?, day) + 0` that they had made right are now refused, along with those that they had not.
- *Refuse the 46 queries.* Not needed: five rules fix 42 of them, and the other four are `ENUM` columns of derived tables. None is refused.
  The rules: `NULLIF` and `GREATEST` of a time keep its number; `COALESCE`, `GREATEST` and a subquery give a FLOAT the text of a DOUBLE; a materialized `MIN` or `MAX` has its column's type,
  and another computed `BIT` is an integer; a window function drops `ZEROFILL`; a fraction of a second has six digits as a number.
- *Mark the refused cases in `SqlType`.* Rejected without building it: types are stored by `CREATE TABLE ... SELECT`, and the client's result is formatted by the same code as a string function's argument.

**The compatibility page.**

| Entry | Now |
|---|---|
| `IN` over a `UNION` of numbers and text | Compares with each operand, as was done for collations |
| Conflicting collations | The result has coercibility `NONE`, which a comparison or `UNION` refuses |
| A binary parameter with invalid bytes | Also `NONE`, so it is refused where it is read as text. `SHA2(CONCAT(salt, ?), 256)` and storing it in a BLOB still work. |
| A new user variable | Has the collation of the statement's first assignment. A read that is bound before it is refused once it meets a string. Refusing every such read would have broken `(SELECT @previous := '') init`. A variable that is set to NULL now keeps its entry, since MySQL reads that one as binary. |
| Malformed times | The parser follows MySQL's reading. Of the 9,330 strings of up to five characters from `1:-.e` and a space, 2,045 differed. With `0` added there are 19,607, and none differs, apart from the sign of a zero time. |
| Exponents above 1,000, `CHARSET` of JSON, an ISO time with a trailing space | Fixed |
| The year 0, arguments beyond 32 bits, literals of over 81 digits | Refused |
| A JSON number in a temporal column, NULL in an upsert from a query, an omitted column after `DROP DEFAULT` | MySQL's errors. A `DROP DEFAULT` that a follower receives from MariaDB keeps that server's meaning. |
| `REGEXP BINARY` on text | Still accepted. MariaDB accepts it with the same result, and its applications send it. |

**Wrong guesses.**

- A zero in a `UNION` looked like a matter of formatting. But `price + 0` gives `0.00` and `price - price` gives `0`, so the scale is lost in the arithmetic, and also shows in JSON and in an assignment to text.
- The test of `? MOD hash` was meant to show only the driver's ambiguity. It showed that Connector/J reads a result with the sign that `PREPARE` reported, so -3 arrived as 2^64 - 3.
  `COALESCE(?, unsigned_int)` had the same bug. Such placeholders now have a signed type.
- The check of literals at first refused `CONCAT(uuid, 'é')`, because the text of a UUID was `ascii` with a column's coercibility.

**Cost.** A string literal beside a `latin1`, `ascii` or `utf8mb3` column is scanned once for each execution. Speed was not measured.

**The row for the whole page** is closed with these. Of its other statements, six fail with a documented error (`unsupported.txt`), five have two answers in MySQL, and one is an `ALTER TABLE` that only BlipDB accepts.

An [independent test](independent-test-of-queries.md) later narrowed several of these refusals.
