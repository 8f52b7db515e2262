# Grants that MariaDB prints did not load

**Found by** an independent test of the operator's tools.

**Symptom.** In the migration from Galera, `SET DEFAULT ROLE r FOR u` was 1064. A grant list that ends in `DELETE HISTORY`, which MariaDB prints for `ALL` less one privilege, was 1235. Both accounts lacked their access.

**Cause.** Only MySQL's `TO` and MySQL's privileges were known.

**Fix.** `FOR` is accepted. `DELETE HISTORY` grants nothing, since no table is system-versioned. MariaDB's own administrative privileges, `PASSWORD EXPIRE`, `MAX_STATEMENT_TIME` and `REQUIRE X509`
remain 1235, because ignoring them would change what an account may do.

**Test.** `AccessCheckTest.grantsThatMariaDbPrintsGiveAccess`.

**Cost.** None.
