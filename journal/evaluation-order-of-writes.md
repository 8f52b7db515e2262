# The order in which writes evaluate their rows

## Problem

Writes computed all values before their first row, so a function or variable missed what earlier rows and their triggers had done: MySQL stored 2, 3, 4, and BlipDB 2, 2, 2.
Trying variations on MySQL 8.4 showed that no trigger is needed. `INSERT INTO t SELECT next_number() ...` is enough if the function reads `t`, and so is a function in the condition of `UPDATE` or `DELETE`.

## Options

| Option | Verdict |
|---|---|
| Always write row by row | Not built. Plain statements cannot observe it, and `INSERT ... SELECT` would lose the row count that makes its ids consecutive. |
| Refuse every such statement | Not built. It would hit the common numbering functions. |
| Go row by row where MySQL always does; refuse where its plan decides | Built. `UPDATE t JOIN u SET v = f()` gave 1, 2, 3 on MySQL, and 1, 1, 1 with the tables swapped. `GROUP BY id` gave 0, 1, 2, and `GROUP BY w` 0, 0, 0. |

Both depend on `ProgramUses`, which compares the tables and user variables of the statement's functions with those that its writes and triggers change. It ignores columns, so a join whose function reads
other columns of the target is refused too. A streamed insert takes ids in doubling blocks, and restarts with a larger first block if two are not adjacent.

## What the generated writes found

`ProgramWriteGenerator` differed for 3 of 60 seeds, then for 18 of 600, then for none of 800. MySQL does not get the statements that were refused, so the comparison also shows that those change nothing.

- MySQL selects all rows first if a `BEFORE UPDATE` trigger merely reads a key column of `NEW`. The first guess was that it has to assign one.
- MySQL buffers a query on the insert's own table, but evaluates a bare user variable after the buffer. That form is refused.
- A statement that fails in a function keeps its earlier rows, since MySQL has no savepoint there. That also shows whether later rows were evaluated.
- Three differences were freedom of the plan, and the generator now avoids them: the order in which a condition with side effects is evaluated under `ORDER BY`, which of two errors comes first, and the rows of `LIMIT` without `ORDER BY` under `IGNORE`.

`ProgramGenerator` still differs for 5 of 900 seeds outside the suite's. Four (508, 593, 1177, 1395) meet the first defect below. In 509, a function without tables has started the transaction with `autocommit` off, which MySQL does only at the first table.

## Defects of MySQL

| MySQL | BlipDB |
|---|---|
| After a trigger's NULL in an upsert or under `IGNORE`, unrelated writes of the table get 1048 until `FLUSH TABLES` | Behaves as MySQL does after that flush |
| Under `IGNORE`, a trigger's NULL ends the statement with "0 rows affected", but keeps the earlier rows | The same for one row, and otherwise 1235 |
| After an `EXIT` handler has left an inner block, a later `OPEN` runs the query of that block's cursor | 1235, unless it is the same cursor |
| A `CASE` statement keeps comparing in the type of its first operand | Uses the current type |

The statement `CASE` had been compiled as the expression, which compares all values in one type and keeps the warnings of all. It now stores its operand and compares it with each value.
