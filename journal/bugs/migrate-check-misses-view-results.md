# `migrate check` misses results that differ from MariaDB's

**Found by** independent tests. **Open** for views that differ only by an operator or an implicit conversion, such as `1 / 3 = 0.3333`.

**Symptom.** Nothing was reported for a view with `JSON_VALUE` of a boolean, or with a `CAST` that MariaDB truncates and MySQL rounds. Nor for a JSON column, which loads as `LONGTEXT`: `JSON_OBJECT` and `JSON_SET` nest it as a document there and as a string here, which is MySQL's rule for text.

**Cause.** The check only executes definitions.

**Fix.** `MariaDbDifferences` reports JSON columns, and views with a cast, a regular expression or a function outside a list of basic ones. Comparing results would need all rows of a view's tables, but the scratch database holds one batch at a time in memory.

**Tests.** `MariaDbMigrationCheckTest.onlyDefinitionsThatDifferAreReported`; for the open case, `MigrationKnownIssuesTest.viewWithAnotherResultIsReported`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).

## Closed

The list of trusted functions could not see operators or conversions. Now every view is reported unless it only selects columns and literals. That includes a join on two integers:
telling it from a comparison that converts would need the types of derived columns, and a needless finding changes no exit code. Tests: `ReportedDifferencesTest` and `MariaDbMigrationCheckTest`.
