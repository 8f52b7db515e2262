# An empty name gets another error than in MySQL (open)

**Found by** an independent test of the fixes of empty names.

**Symptom.** A query of an empty table name without a database gets 1146 instead of 1103. `FLUSH TABLES` and `DROP PROCEDURE IF EXISTS` accept such a name, and commit the open transaction.
With a database it is 1103, also where MySQL gives 1109 for a target of `DELETE`, 3568 after `FOR UPDATE OF`, or 1458 for a routine.

**Cause.** `NameParser.parseTableName` checks only qualified names, and alike for all statements. Errors 1109 and 3568 were right before that check.

**Open.** No fix was tried. The check stays, since it corrects the error of plain queries and writes.

**Test.** Two expected failures in `SessionKnownIssuesTest`.
