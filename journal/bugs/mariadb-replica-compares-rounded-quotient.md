# A MariaDB replica compares a rounded quotient

**Found by** an independent test of the fixes of queries.

**Symptom.** In the `MARIADB` dialect, `ADD is_exact INT AS (id / 3 * 3 = id) STORED` is accepted. For the id 1, BlipDB stores 0, as MySQL does, and the replica 1.

**Cause.** MariaDB rounds a quotient to its scale before a comparison. `CommonSignatures.COMPARABLE` accepts a computed DECIMAL.

**Fix.** A DECIMAL that is computed with a division has its own type code, which no comparison accepts. Of 3,000 random expressions with many quotients, the 1,558 that both servers accepted gave equal values.

**Cost.** Such a statement is error 1235 for a table with rows.

**Tests.** `ReplicaEqualityTest.SCRIPTS`.
