# Hibernate's MariaDB dialect finds no sequence

**Found by** an independent test of clients. Still open.

**Symptom.** With `MariaDBDialect`, `hibernate.hbm2ddl.auto=validate` reports a sequence as missing that Hibernate itself has created.

**Cause.** The dialect selects `TABLE_TYPE = 'SEQUENCE'` from `information_schema.TABLES`, and BlipDB reports `BASE TABLE`.

**Tried and undone.** With the type `SEQUENCE`, `mariadb-dump` 10.11 omitted the sequence from its dump without an error. A restore would lose the sequence, which is worse than a failed validation.

**Test.** `HibernateTest.mariaDbDialectValidatesItsSequence`, which is expected to fail.

**Cost.** None, since the code is unchanged.

## Closed

`information_schema.TABLES` gives `SEQUENCE` to the two JDBC drivers, which name themselves at the login. The session's settings carry that through a move. `ALTER TABLE IF EXISTS` is accepted, and logged without its condition.

The other direction, `SEQUENCE` for all but the known dump programs, was not built: a dump by an unknown program, or through a proxy that drops the connection attributes, would silently lose the sequence.
A client that is not recognized now only fails a validation. `SHOW FULL TABLES` keeps `BASE TABLE` for every client.

**Tests.** `HibernateTest.mariaDbDialectCreatesAndValidatesItsSchema`, `CommandLineClientTest.dumpRestoresToAnEqualDatabase` and `SessionMoveTest.typeOfASequenceSurvives`.
