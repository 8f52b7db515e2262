# A migrated JSON column nests as a string

**Found by** an independent test of the follower.

**Symptom.** For the value `{"a":1}`, `JSON_SET('{}', '$.x', details)` and `JSON_OBJECT('x', details)` nest an object on MariaDB and a string here. `migrate check` reports the column.

**Cause.** MariaDB's `JSON` is `LONGTEXT` with a `json_valid` check, and its functions treat such a column as a document. BlipDB has the same definition, but MySQL's rule for text.

**Fix.** `JsonTextOperands` recognizes a `LONGTEXT` in `utf8mb4_bin` with that check, and casts it to JSON where a function nests it. As in MariaDB, the property passes through views, derived tables, set operations, subqueries and conditionals.
In the expressions of a followed table, such a column is enclosed in `JSON_EXTRACT`.

**Cost.** MySQL nests a column of exactly this definition as a string; see [the resulting bug](validated-text-nests-as-document.md). So do nodes of earlier releases during an upgrade.

**Open** for the expressions of a table that a dump or a client defines. A rewrite would give a MySQL replica other values. With the rule of queries, adding or dropping the check would change values that are stored or indexed, also by earlier releases. `migrate check` reports them.
Also open for columns that an earlier release has loaded, recursive queries, a `UNION` with `NULL`, and aliases in `HAVING`, which `BlockScope.isJsonText` resolves as columns.
An independent test also found it open for a validated column of another text type or collation (`jsonOfAnotherTextTypeIsNestedAsADocument`),
and for a dump with `--skip-quote-names`, whose check lacks the required spelling (`jsonOfADumpWithoutQuotedNamesIsNestedAsADocument`).

**Tests.** `MariaDbFollowerTest.jsonColumnIsNestedAsADocument` and `followedGeneratedColumnNestsJsonAsTheSourceDoes`; for the open part, `loadedGeneratedColumnNestsJsonAsTheSourceDoes` and `aliasOrUnionNestsJsonAsTheSourceDoes`.

## Closed

A boolean could not say that a definition has two meanings, so `JsonText` classifies a value as neutral, document, ambiguous or plain, and alternatives combine by the maximum.
That gives MariaDB's answer for a `UNION` with `NULL` or a document, recursive queries and aliases. A flag in `SqlType` was not used: the property belongs to a check, and the type is stored.

Nesting is 1235 for an ambiguous column, and in the expressions of a table. A dump keeps the ambiguity with a further pair of parentheses; otherwise its named check would silently become MySQL's.
An earlier table with such an expression is reported by the [table migration](../table-migration.md), like any other that no longer binds. A follower stops when a nested column changes between JSON and text.

**Cost.** MySQL's own text with an unnamed lower-case `json_valid` check, or with any unnamed one of 0.2.0, is refused too when it is nested.

**Tests.** `NestedJsonTextTest`, `JsonTextMigrationTest`, and `MariaDbFollowerTest.aliasOrUnionNestsJsonAsTheSourceDoes` and `changeOfANestedColumnBetweenJsonAndTextStopsReplication`.
