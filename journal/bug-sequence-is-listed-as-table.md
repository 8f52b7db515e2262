# Hibernate's MariaDB dialect finds no sequence

**Found by** an independent test of clients. Still open.

**Symptom.** With `MariaDBDialect`, `hibernate.hbm2ddl.auto=validate` reports a sequence as missing that Hibernate itself has created.

**Cause.** The dialect selects `TABLE_TYPE = 'SEQUENCE'` from `information_schema.TABLES`, and BlipDB reports `BASE TABLE`.

**Tried and undone.** With the type `SEQUENCE`, `mariadb-dump` 10.11 omitted the sequence from its dump without an error. A restore would lose the sequence, which is worse than a failed validation.

**Test.** `HibernateTest.mariaDbDialectValidatesItsSequence`, which is expected to fail.

**Cost.** None, since the code is unchanged.
