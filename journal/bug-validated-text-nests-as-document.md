# Validated text nests as a document

**Found by** an independent test of the follower's fixes.

**Symptom.** `JSON_ARRAY(details)` of a `LONGTEXT COLLATE utf8mb4_bin CHECK (JSON_VALID(details))` gave `[{}]`. MySQL and release 0.2.0 give `["{}"]`, so the nodes of a mixed cluster disagreed. MariaDB also gives a string if the check is the table's. Stored values did not change.

**Cause.** The fix for [migrated JSON columns](bug-migrated-json-nests-as-string.md) applied to every such check.

**Fix.** The check must have the spelling of a dump and a generated name, and must not be from an earlier release. A follower gives a column's check that spelling.

**Cost.** A `JSON` column that an earlier release has loaded from MariaDB nests as a string, as it did in that release.

**Open** for a dump of MySQL or of an earlier release's table. It has the same text as BlipDB's dump of a migrated column, which must keep its meaning.

**Tests.** `MariaDbFollowerTest.validatedTextIsNestedAsInMySql` and `onlyTheCheckOfAColumnMakesItJson`, and `JsonTextOperandsTest`; for the open part, `validatedTextOfAMySqlDumpIsNestedAsInMySql`.
