# A migrated JSON column nests as a string

**Found by** an independent test of the follower. **Open**; no fix was tried.

**Symptom.** For the value `{"a":1}`, `JSON_SET('{}', '$.x', details)` and `JSON_OBJECT('x', details)` nest an object on MariaDB and a string here. `migrate check` reports the column.

**Cause.** MariaDB's `JSON` is `LONGTEXT` with a `json_valid` check, and its functions treat such a column as a document. BlipDB has the same definition, but MySQL's rule for text.

**Test.** `MariaDbFollowerTest.jsonColumnIsNestedAsADocument`.
