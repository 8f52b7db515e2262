# The copy loses the types of values within JSON

**Found by** an independent test (`copy_changes_typed_json_values`).

**Symptom.** From MySQL, a `DATETIME` in a document became a string, and `19.90` became `19.9`. `verify` saw only the second.

**Cause.** Both commands read the document as text.

**Fix.** `JsonDocuments` reads the types of the scalars with `JSON_TABLE`, and builds such a document with `JSON_OBJECT`, `JSON_ARRAY` and casts. `StoredValues` adds a checksum of all types to the comparison, which reports the binary values and zero dates that still become strings.

**Tests.** `MigrationExactnessTest.corpusGivesTheResultsOfTheSourceUnderUnusualSettings`, scenarios "typed values within JSON" and "a binary value within JSON".
