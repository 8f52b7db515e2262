# A followed ALTER TABLE stored other values than the source

**Found by.** An independent test of the binary log, and then a generated comparison.

**How it showed.** A fraction was rounded where MariaDB truncates, defaults in `/*M! */` were lost, a latin1 client's binary default was transcoded, a new TIMESTAMP was NULL, and a new UUID was empty.

**Cause.** The log has the statement but not its values, and the follower ran it in MySQL's dialect with default settings.

**Fix.** `SourceDialect` carries over what can be said in text. For values, listing the known differences would stay incomplete, so `EqualConversions` lists the conversions that are known to agree, and `ReplicatedValues` does so for defaults and expressions. Everything else stops before the statement if the column has values. A source whose system time zone is not UTC stops where values depend on it.

The lists were checked against MySQL 8.4 and MariaDB 10.11 with every listed pair of about 50 types and their edge values, every literal as a default, and some 4,500 generated statements. The first lists were wrong in five ways: both servers keep the values when a FLOAT gets a smaller scale, and the bytes of ENUM members in `CONVERT TO`; MySQL ignores `TEXT DEFAULT ''`; the text of a computed decimal has other digits; and a double literal converts differently. A report that `ALTER DATABASE CHARSET latin1` should parse was wrong: both servers refuse it.

**Tests.** `SourceEqualityTest`, and the cases on `ALTER TABLE` in `SourceDialectTest`.

**Cost.** Some conversions stop although their result would have been equal. A change of type may scan the table once more. Speed not measured.
