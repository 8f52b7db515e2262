# The follower stops at MariaDB's syntax for definitions

**Found by** an independent test of the follower. **Open**; no fix was tried.

**Symptom.** Replication stops with an error at each statement of the README's row.

**Cause.** The parser lacks these options of `ALTER TABLE`. `TokenTranslator` removes `COMPRESSED` only directly after a string type. As in MySQL, a column's check cannot use another column, and `DROP VIEW IF EXISTS` of a table is an error. The check of a renamed column is parsed again in the statement's SQL mode.

**Test.** `MariaDbFollowerTest.syntaxOfMariaDbIsFollowed`.
