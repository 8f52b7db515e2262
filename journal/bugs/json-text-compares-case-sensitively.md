# A column was compared with JSON text case-sensitively

**Found by** an independent test of queries and parameters.

**Symptom.** `DELETE FROM customer WHERE email NOT IN (SELECT doc->>'$.email' FROM orders)` deleted a customer whose address differed only in case. Joins missed such rows.

**Cause.** `JSON_UNQUOTE`, `JSON_QUOTE`, `JSON_PRETTY` and `JSON_TYPE` inherited the coercibility of their argument, so their `utf8mb4_bin` prevailed. In MySQL they are coercible.

**Fix.** They have the coercibility of a literal, which [nested queries keep](derived-literal-gives-1267.md). A functional index on such text is not used for a comparison in another collation.

**Rejected.** Keeping the old rule in the expressions of tables: a functional index would then disagree with the same expression in a query for all rows, not only for old ones.

**Tests.** The script `coercible-text.sql` of `DifferentialTest`.

**Cost.** An existing generated column [keeps the old rule](upgrade-changes-generated-time.md).
