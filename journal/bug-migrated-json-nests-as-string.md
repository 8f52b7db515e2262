# A migrated JSON column nests as a string

**Found by** an independent test of the follower.

**Symptom.** For the value `{"a":1}`, `JSON_SET('{}', '$.x', details)` and `JSON_OBJECT('x', details)` nest an object on MariaDB and a string here. `migrate check` reports the column.

**Cause.** MariaDB's `JSON` is `LONGTEXT` with a `json_valid` check, and its functions treat such a column as a document. BlipDB has the same definition, but MySQL's rule for text.

**Fix.** `JsonTextOperands` recognizes a `LONGTEXT` in `utf8mb4_bin` with that check, and casts it to JSON where a function nests it. As in MariaDB, the property passes through views, derived tables, set operations, subqueries and conditionals.
In the expressions of a followed table, such a column is enclosed in `JSON_EXTRACT`.

**Cost.** MySQL nests a column of exactly this definition as a string; see [the resulting bug](bug-validated-text-nests-as-document.md). So do nodes of earlier releases during an upgrade.

**Open** for the expressions of a table that a dump or a client defines. A rewrite would give a MySQL replica other values. With the rule of queries, adding or dropping the check would change values that are stored or indexed, also by earlier releases. `migrate check` reports them.
Also open for columns that an earlier release has loaded, recursive queries, a `UNION` with `NULL`, and aliases in `HAVING`, which `BlockScope.isJsonText` resolves as columns.
An independent test also found it open for a validated column of another text type or collation (`jsonOfAnotherTextTypeIsNestedAsADocument`),
and for a dump with `--skip-quote-names`, whose check lacks the required spelling (`jsonOfADumpWithoutQuotedNamesIsNestedAsADocument`).

**Tests.** `MariaDbFollowerTest.jsonColumnIsNestedAsADocument` and `followedGeneratedColumnNestsJsonAsTheSourceDoes`; for the open part, `loadedGeneratedColumnNestsJsonAsTheSourceDoes` and `aliasOrUnionNestsJsonAsTheSourceDoes`.
