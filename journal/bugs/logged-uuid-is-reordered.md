# A MariaDB replica stores another UUID

**Found by** an independent test (`logged_uuid_is_reordered_on_mariadb`).

**Symptom.** `d9fb0b89-3050-e8be-5a19-1b3dfafe89df` became `fafe89df-1b3d-5a19-e8be-d9fb0b893050` on the replica, without an error.

**Cause.** MariaDB stores versions 1 to 5 with their groups reversed, and recognizes that form by bytes 6 and 8. It refuses text with that bit pattern, but does not check row events. No encoding can make it store such a value.

**Fix.** While the log is on in the `MARIADB` dialect, `MariaDbReplicaRules` refuses a row with such a value with 1292, and `EqualConversions` refuses a logged conversion of such text. Only a write of such a value reads the log's settings, and its commit
requires them unchanged. Refusing the values always would have broken applications that store hashes and have no MariaDB replica.

A row that predates the log can be read, deleted and repaired. A commutative update does not read it, so the encoder checks after-images too, and ends the log with the table's name. That decodes each logged row of a table with a `UUID` column once more, on the log's thread.

**Tests.** `BinaryLogTest.uuidThatMariaDbWouldReorderIsRefusedOnlyWhileTheLogIsForMariaDb` and `uuidThatPredatesTheLogNeverReachesMariaDb`.
