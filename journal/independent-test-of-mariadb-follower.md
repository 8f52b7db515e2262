# Independent test of the MariaDB follower

All on real processes, beside MariaDB 10.11.

**Virtual columns.** 21 definitions, 500 random rows each, written in another time zone. 18 were followed, and one (`UNIX_TIMESTAMP`) is refused at its creation.
`EXP(a / 100) - EXP(b / 100)` and `LOG10(a) - LOG10(b)` stopped the follower: the libraries differ in the last bit, and the subtraction magnifies that beyond any bound in units of the result.
A larger tolerance only moves the failure. Such a `DOUBLE`, of continuous functions of numbers alone, is no longer compared. With a rounding, a comparison or a JSON operand it still is.

**Nested JSON.** 45 statements were compared. `CONVERT(column USING x)` nested as a string, where MariaDB keeps the document; `CAST(column AS CHAR CHARACTER SET x)` is a string in both.
Refusing both would have refused dumped views, which spell every cast to text that way, so the parser now tells them apart.
`RENAME COLUMN` of a migrated `JSON` column is error 3959, as for any column in a check.

**`ALTER TABLE IF EXISTS`.** Five forms, two of them on missing tables, left equal rows on live replicas of MySQL 8.4 and MariaDB. `ADD COLUMN IF NOT EXISTS` stops a MySQL replica, as documented.

**Changed tests.** The history check hides the remount of a power loss from the witness, so no scenario of it resumes with a witness that has seen a remount.
Its forced full copy lost the variant with a short isolation. No test makes the certified read of an undone delta false any more.

Not tested: `migrate check` of views, and Flyway and dumps with sequences.
