# The follower takes MariaDB's password hash as the password

**Found by** an independent test of the migration from Galera.

**Symptom.** After `SET PASSWORD FOR seller = PASSWORD('new')` on the source, replication shows no error. On the follower `new` gets 1045, and the hash's text logs in. `ALTER USER ... IDENTIFIED BY` is followed correctly.

**Cause.** MariaDB logs `SET PASSWORD FOR 'seller'@'%'='*HASH'`. `TokenTranslator` leaves that unchanged, and `AccountParser.parseSetPassword` reads the string as clear text, as MySQL does.

**Fix.** `TokenTranslator` turns the statement into `ALTER USER ... IDENTIFIED BY PASSWORD`. It also translates `USING PASSWORD(...)`.

**Test.** `MariaDbFollowerTest.changedPasswordIsAccepted`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
