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
  now compares only whether there is a warning. Likewise the constraint test accepts any violation error, because MySQL's choice among several depends
  on InnoDB's index order. Both relaxations are listed as differences.

## Result on unseen seeds

Seeds 101 to 110 ran 25,000 expressions, 15,000 queries, 5,000 assignments and up to 6,000 writes. Eleven statements differed: four by defects of MySQL
(a folded `-0.5`, an unchanged row counted as changed), three in the type of `- -128` (since fixed), two in a warning for `'1e+2'` as a TIME, one in
fractional digits, and one in deleting a row that references itself.
