# Independent test of stored programs

## What was tried

| Test | Size | Result |
|---|---|---|
| Nine buyers of five seats on three simulated nodes | 8 ways to sell, each in a trigger, a function and a procedure, at 3 isolation levels, with and without autocommit, 2 timings: 288 sales | No seat sold twice, and no false "sold out". One way gets 1213. |
| "Sold out" or a seat from a node that has not applied the latest commit | 12 calls | All waited for the commit |
| `SKIP LOCKED` in programs, 600 buyers | 4 runs | One wrong answer, fixed |
| `KILL QUERY` of a call with a handler, a handler for 1205, a transaction from before `CREATE TRIGGER` | 2 cases each | Right |
| Scripts compared with MySQL 8.4: counters, savepoints, temporary tables, replaced routines under prepared statements, cascades, views, table locks, nested definers | 12 scripts | Two differences, one fixed |
| Audit triggers on three real nodes: `LOAD DATA` in 3 modes, then calls, `REPLACE`, upserts and deletes beside 7 `ALTER TABLE` statements | 498 statements | The audit rows and the total matched the table at all 11 checks |
| A function replaced and `EXECUTE` revoked on another node, with and without an open transaction | 10 rounds | Each took effect at once |
| `blipdb check` of `STORED_PROGRAM` and `MULTI_COMMIT_CALL` through a router, seed 383490 | 9,942 operations, 4 kills, a blip and a restart | No violation |

## Fixed

- **A procedure's `SKIP LOCKED` query shared a scan.** A scan is shared only by transactions that have not written or locked rows of its table, which was
  checked in the earlier statements and the lock table. The earlier writes of a call are in neither. At `SERIALIZABLE`, where a read does not end the segment, a call
  therefore missed its own insert. As the leader of a scan it would have offered its uncommitted rows to others, and a second execution of the query would have reused the first grant.
  Programs no longer share scans. The first guess, a function that takes two seats, passed: `SELECT ... INTO` never shared.
- **A refused `CALL` used up `SET TRANSACTION READ ONLY`,** so the next one wrote. MySQL refuses the write before it starts a transaction.

## Open

- `program_differs_from_mysql`, since [fixed](evaluation-order-of-writes.md), got a failing case for each of the five differing seeds, for seed 222, and for two differences that only the manual named.
  One case is new: `INSERT ... SELECT` reads all rows before its first insert, so a function in the query misses what the triggers write. MySQL gave 2, 3, 4, and BlipDB 2, 2, 2.
  The fix is to insert while the query runs, which needs generated ids without a known row count. They would no longer be consecutive.
  A refusal would also hit the many statements whose function reads other rows or columns than the trigger writes.
- `program_fails_after_hot_counter`: up to 7 of 9 calls got 1213, although the manual promised none. It now names the transactions that do not run as one statement. Since fixed: there an increment takes no delta if the programs query a table that they write.
- A transaction gets 1412 for a procedure that was created after its snapshot. That has no test.

## Changed tests

The tests that expected 1235 for a stored program keep that assertion on a construct that is still refused. `MigrationCheckTest` now expects `DIFFERS` instead of `FAILS` for a procedure, which can be created. The other changes add cases. None became weaker.
