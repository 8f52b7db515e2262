# One lock plan for each execution

## Problem

`TransactionLocks` had grown from 457 to 1,254 lines in one release. It chose, requested and validated locks in a chain of callbacks, with a dozen flags that each statement had to reset. `Transaction` had 68 methods,
and `sql` steered its locks with six setters. Acquiring and validating locks took 13% of the event loops' samples in the on-sale.

## Design

| Part | Job |
|---|---|
| `LockPolicy` | What `sql` knows of a statement, as one immutable value |
| `StatementLocks`, `PendingLocks` | The state of a statement and of an execution. They are created with it, so nothing is reset. |
| `LockPlanner` | A pure function from those to one request, its claims, and the implicit rest |
| `LockAcquisition` | The steps, as an enum in their order, with one loop that waits |
| `StatementRestarts`, `StatementValidation` | Every decision to execute again, and the one check after the grant |
| `Transaction`, `StatementControl`, `LockOwnership` | Data access, the protocol of a statement, and moves |

The insert flag is set when a write is recorded. That removed two lists and their merge, which alone was an eighth of the CPU. A write whose locks are all explicit skips the implicit ones, where it used to look each key up again.
The common path has no streams, which are expensive without type profiles ([JVM settings](jvm-settings.md)).

## Measurements

One node on two cores, closed loop through a router, old and new alternately. Other work loaded the machine, so the share is more reliable than the time.

| Run | Old: share of the event loops | New | Old: their µs for each transaction | New |
|---|--:|--:|--:|--:|
| 1 | 13.6% | 8.8% | 324 | 301 |
| 2, under much more load | 13.1% | 7.5% | 443 | 505 |

Of what remains, a fifth is planning, a fifth sending the request, and a sixth validation.

**The code did not shrink.** Without comments and imports, the three old classes had 1,142 lines and the ten new ones 1,212, and the split of `Transaction` saved 28. The rules are the same, because the tests pin nearly each of them;
only the release of obsolete locks, which could no longer be reached, and the replacement of update locks went away. Less code needs fewer rules, such as no implicit locks, and that would weaken promises.

## Rejected

- **A statement's index in each lock of the table.** A replay omits the statements that failed, so indexes would not survive a move, and all nodes would pay for a field that only the holder's node reads.
  The node keeps the unconfirmed locks of the current statement, and derives what a savepoint releases from the undone writes, which also covers a row that `IGNORE` has rejected.
  An index would not have closed [that bug](bugs/savepoint-rollback-keeps-insert-locks.md) either: the undone key needs a weaker lock, not none.
- **Shared locks on the sources of a write at `REPEATABLE READ`** would close only half of `write_fails_for_changed_source`. Not built.
- **Locking the rows that an index scan rejects** would turn a scan of over 10,000 entries into a range lock on the primary key. They became [optional locks](bugs/index-scan-leaves-rejected-rows-unlocked.md) later.
