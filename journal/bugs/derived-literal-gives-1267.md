# A literal of a nested query conflicted with the collation of a column

**Found by** an independent test of queries and parameters.

**Symptom.** `JOIN (SELECT 'ann' AS n) s ON s.n = name` and `IFNULL(day, 0) > '2024-01-01'` gave 1267 if the connection had another collation than the default.

**Cause.** Every column of a nested query had the coercibility of a table's column. A conditional of a date and a number has the default collation, which conflicted with a literal's.

**Fix.** `RelationColumn` keeps a weaker coercibility through views, derived tables, set operations and subqueries. Such a column gives no index restriction.
Between two coercible operands that conflict, the one that varies by row prevails.

**Rejected.** MySQL's error 1267 for a view's literal beside a literal of another connection collation: such queries have worked so far.

**Tests.** The script `coercible-text.sql` of `DifferentialTest`, and `CollationStatementTest.literalOfAViewIsComparableUnderAnotherCollation`.

**Cost.** A condition on such a column no longer turns an outer join into an inner join. Not measured.
