# Validated text nests as a document

**Found by** an independent test of the follower's fixes.

**Symptom.** `JSON_ARRAY(details)` of a `LONGTEXT COLLATE utf8mb4_bin CHECK (JSON_VALID(details))` gave `[{}]`. MySQL and release 0.2.0 give `["{}"]`, so the nodes of a mixed cluster disagreed. MariaDB also gives a string if the check is the table's. Stored values did not change.

**Cause.** The fix for [migrated JSON columns](migrated-json-nests-as-string.md) applied to every such check.

**Fix.** The check must have the spelling of MariaDB's dumps and no name, and must not be from an earlier release. A follower gives a column's check that spelling.
A dump of MySQL names the check, and so does BlipDB's dump of a migrated column. Only the latter has a second pair of parentheses around the call, which keeps it JSON.

**Cost.** A `JSON` column that an earlier release has loaded from MariaDB nests as a string, as it did in that release.

**Tests.** `MariaDbFollowerTest.validatedTextIsNestedAsInMySql`, `onlyTheCheckOfAColumnMakesItJson`, `validatedTextOfAMySqlDumpIsNestedAsInMySql`, `jsonColumnOfAReloadedDumpIsNestedAsADocument` and `JsonTextOperandsTest`.
