# Connector/J reported a prepared query's timeout as error 1317

**Found by** an independent test of the drivers.

**Symptom.** With `useCursorFetch`, `setQueryTimeout` gave `MySQLQueryInterruptedException` instead of `MySQLTimeoutException`.

**Cause.** The response was only the error. MySQL has sent the column definitions by then, and the driver reports a timeout only for a response that does not start with an error.

**Fix.** `ResponseWriter` precedes error 1317 of a binary result set with its column definitions.

**Tests.** `QueryComparisonTest.queryTimeoutOfACursorIsReportedAsATimeout`, which also uses the connection afterwards.

**Cost.** None expected.
