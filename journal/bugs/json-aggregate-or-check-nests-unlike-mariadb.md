# An aggregate or another column's check nested JSON unlike MariaDB

**Found by** an independent test of the fix for [migrated JSON columns](migrated-json-nests-as-string.md).

**Symptom.** `JSON_ARRAY(MAX(IFNULL(details, JSON_OBJECT())))` nested a document here, and a string on MariaDB. With `note LONGTEXT CHECK (json_valid(details))`, MariaDB nests `note` as a document, and a follower did so with `details`.

**Cause.** In MariaDB, `MIN`, `MAX` and the value window functions keep the JSON type only of a plain column, and a `json_valid` check marks the column that it belongs to. `JsonTextOperands` passed on any operand's type, and marked the argument.

**Fix.** Both follow MariaDB's rule.

**Cost.** None.

**Tests.** `MariaDbFollowerTest.aggregateIsJsonOnlyForAColumn` and `checkOfAnotherColumnMakesItsOwnerJson`.
