# Stored programs

## Problem

Of 28 real projects, 10 need triggers, functions or procedures. One audit trigger stopped the documented migration from Galera, and a run of
pt-online-schema-change on the source stopped the follower. BlipDB also repeats statements: after a wait, a conflict, or the move of a session.
A program must have each effect once all the same, and its handlers must not notice.

## Decisions

- **The language is a module without SQL.** `program` compiles a body to instructions with variable slots. Its interpreter returns at each embedded
  statement instead of calling it, so its state is data that can be copied. A call can therefore be suspended on an event loop, and resumed twice from the same position.
- **Triggers and functions run inside their statement.** Each of their statements has a savepoint, and the client's statement owns the locks,
  inputs and generated ids. Restarts, replays and moves then need no new code.
- **A trigger is part of its table's descriptor.** Every writer certifies that descriptor already, so none commits without a new trigger, and online schema changes carry it along.
  Separate records would have needed a second certified key for each write, also for tables without triggers.
- **Bodies are planned when reached.** MySQL accepts a body that names missing tables, and a procedure can create them. Planning the closure of all bodies in advance
  was dropped for that reason. What the statement must know before it starts (writes, locking reads, generated ids) comes from the names in the bodies, and errs towards more.
- **A call runs as segments, each of which is one statement of the pipeline.** Under autocommit the procedure's `START TRANSACTION` and `ROLLBACK` are a savepoint, and the segment commits once.
  The first plan was one pipeline statement for each statement of the procedure. That is simpler, but keeps the 3.4 rounds of an interactive sale, so it was not built.
  It remains the fallback for what cannot be repeated, and for lock errors, which a handler must get from the right statement.

## Measurements

Three nodes at a round trip of 1 ms shared three cores with the client, on a machine whose other cores were busy. Only the factors count.

| On-sale, closed loop, alternating runs of 10 s on one cluster | Writes a second |
|---|---|
| Interactive | 949, 1,086, 1,111 |
| `--procedures` | 1,725, 1,714, 2,120 |

The first pair, on a cold JVM, gave 439 and 1,061. Reads rose in proportion.

| One hot row, 48 connections, one run of 6 s | Interactive | One call | One call on MySQL 8.4, with a synced log |
|---|--:|--:|--:|
| Guarded decrement and an order | 1,408 | 6,995 | 1,358 |
| Lock, read and write the counter | 215 | 259 | 1,282 |

A colder run gave 632, 2,865, 110 and 218. The interactive pattern of the second row inserts no order.

The target for the second row was four times MySQL, and is missed by a factor of 20: each call holds the row for one commit round, of about 4 ms.
To pass that, calls on one node would have to run on the uncommitted writes of the one before, or share one commit. Both change what a writeset or a commit tag means. The first is now [built](chained-calls.md).

## What the tests found

Generated programs differed from MySQL for 17 of the first 84 seeds, then for 33 and 4 of 300. Wrong guesses were that a failed assignment keeps the variable's value (MySQL leaves NULL),
that a failed `FETCH` keeps its row (a loop with a handler never ended), and what `ROW_COUNT()` holds after each kind of statement. `TRUNCATE` dropped the table's triggers.
Of 300 new seeds 14 differed, most because a strict statement of MySQL refuses the invalid data of an `INSERT IGNORE` in its trigger. After that fix 5 differ: the seeds 1121, 1127, 1141, 1159 and 1177.
The manual lists four of them. In the fifth, MySQL does not fire a trigger again after that has assigned NULL to a `NOT NULL` column in an earlier call. MySQL also leaves a cursor open after an `EXIT` handler (seed 222).
The test suite runs the seeds 1 to 60.

Two rules for plain statements were false for programs: [one reservation for each statement](bugs/program-reserves-one-counter.md), and that an insert with generated keys claims no row.
All 50 routines and triggers of MySQL's `sys` schema compile.
