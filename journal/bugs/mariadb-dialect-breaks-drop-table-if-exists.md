# The `MARIADB` dialect broke valid statements

**Found by.** An independent test of the fixes of replication, which compared them with release 0.2.0.

**How it showed.** With the log on, `DROP TABLE IF EXISTS` of a missing table and a prepared `CREATE TABLE ... SELECT ?` got 1064. A MariaDB replica stopped at the `/*!80016 DEFAULT ENCRYPTION='N' */` of a MySQL dump. As in 0.2.0, it also stopped at the default collation in the regenerated text of `CREATE TABLE ... SELECT`.

**Cause.** [The translation](replica-ddl-stores-other-values.md) parsed texts that are never logged, and unwrapped version comments that MariaDB used to skip.

**Fix.** No text is made for an empty list of tables, and placeholders parse. The clauses of MySQL's dumps that MariaDB lacks are left out; other comments stay unwrapped, since a stop is better than another value. `COLLATE utf8mb4_0900_ai_ci` is translated.

**Tests.** `ReplicaEqualityTest.ACCEPTED_SCRIPTS`. The other scenarios accept any refusal, which had hidden these.

**Cost.** Not measured.
