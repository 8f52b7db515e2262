# Loading MariaDB's dumps

Galera users have MariaDB's dumps. Of a schema with 14 tables that uses its features, five loaded. Twelve do now; the others have
a full-text index and system versioning. The expected answers in `mariadb-transcript.txt` were recorded from 10.11.19.
The alternatives below were rejected by reasoning, not built or timed.

| Feature | Chosen | Rejected |
|---|---|---|
| `UUID`, `INET6` | CHAR with a collation that parses the text and orders by the binary value. Indexes, joins, grouping and the protocol need no change. | An alias of CHAR misses `'0::1'` for `'::1'` and sorts differently. A new type family touches every switch over types. |
| Long unique keys | The whole value is the key, up to the 32 KiB of any key. | A hidden digest column needs a digest of the collation's sort key, and serves no lookup. |
| Sequences | A table with one row, as in MariaDB; each value is a commit. The catalog format is unchanged, and dumps restore it. | Blocks per node would be faster, but `SETVAL` would have to revoke them, and values would go backwards between nodes. |
| `LASTVAL` | A hidden user variable, which is already undone, replayed and moved with its session. | A second kind of session state. |
| A foreign key to a key that is not unique | The child certifies the first matching entry. Deleting any parent already certifies the range of its children. | Certifying all matching entries conflicts with unrelated parents. |
| `SELECT` on columns | A query's one requirement per table also names the columns that the plan reads, which are looked at only if the table privilege is missing. | A requirement per column would be checked at every execution, for every account. |
| mydumper | `FLUSH TABLES WITH READ LOCK` is one shared lock that stands for all tables, so it also stops `CREATE TABLE`. | Accepting it without effect gives each dump thread another snapshot. |

A date with a zero month or day was at first left as error 1235: values are `LocalDate` in every function, and no `LocalDate` sorts
between 1979-12-31 and 1980-01-01. That overlooked that only `Values.compare`, the sort prefix and the key format order dates. Such a date is now
a sentinel in the years before -1. Calendar functions already made NULL of any negative year, and the row and key formats already packed the
fields, so neither changed. A class of its own would have touched every cast to `LocalDate`. A comparison with MariaDB found two wrong answers in
the first version: `TIMESTAMP(d)` was NULL, and `d = 19800000` missed the row under `NO_ZERO_IN_DATE`.

## The migration check

A list of rules would drift from the engine, so the check executes the source's definitions on a scratch engine. Looking only for errors
would miss data that a restore changes silently, since dumps turn strict mode off. So rows go through `INSERT ... RETURNING`, and the stored
text is compared with the source's. That also finds generated columns whose functions differ.

## mydumper

A round trip through both servers found that `SET NAMES binary` returned `latin1` columns as UTF-8, so `Köln` came back as `KÃ¶ln`. MariaDB 10.11
loads the `UUID` and `INET6` values of mydumper 0.10 as NULL, also from its own dump; BlipDB loads them correctly.
