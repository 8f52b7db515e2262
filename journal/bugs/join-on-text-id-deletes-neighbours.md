# A join on an id stored as text deleted the adjacent ids

With `BIGINT` ids 1500000000000000001 to ...003 and one `VARCHAR` reference, `DELETE ticket FROM ticket JOIN refund ON id = ticket_id` deleted all
three. MySQL 8.4 and MariaDB 10.11 delete one. `IN (SELECT ...)` and a text parameter in a derived table matched three rows too.

## Cause

An exact number and text were compared as doubles, unless they were a column and a constant. That is MySQL's rule for a filter, but its
index lookup converts the text to the key's type, so it matches three rows only under `IGNORE INDEX`.

## Options

| Option | Result |
|---|---|
| Compare exactly in key lookups only, as MySQL does | The answer would change when a join switches to its hash table. |
| Compare exactly only if the number's type has more than 15 digits | A threshold that depends on estimated lengths of expressions, for no gain. |
| Always compare as DECIMAL | Chosen. Filters, key ranges, hash keys and `IN` sets all take their type from `ComparisonTypes`, so one rule covers every plan. |

`text BETWEEN a AND b` had a conversion of its own, which is now exact unless a limit is a DOUBLE. Such a join can now use the index of a `BIGINT` key,
which a comparison of doubles ruled out.

`text_column = 1500000000000000002` now differs from MySQL, which matches the adjacent ids in every plan.

`TextIdComparisonTest` has 31 statements for three pairs of column types. 77 of its 93 cases failed before the change.
