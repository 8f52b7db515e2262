# The cost of one log entry

**Problem.** Four independent tests each stopped all nodes for 18 to 60 s with one entry, and a restart applied that entry again. Each was a loop over all waiters, or over all locks of a holder, inside a loop over the entry.
A limit would have needed a new cluster version, and left the logs of 0.4.0 as they were. So the decisions stay exactly the same, and only the algorithms have changed.

**How it was measured.** `StepCounting` loads a copy of the classes in which every call and branch counts, so the same workload runs on the old code. `LockWorkload` applies each kind of entry to 14 kinds of granted locks and 14 of waiters.

| Growth of the steps at ten times the size | Before | After |
|---|--:|--:|
| Inserts past range waiters | 1,037 | Below 40, the test's limit |
| `SKIP LOCKED` past waiting table locks | 11,028 | The same |
| Queueing for a range; one wait of its holder; cancelling | 70; 101; 138 | The same |
| Lookups beside a bulk insert | 98 | 11 |
| One request against yielding statements | 73 | 13 |
| Upgrades past one waiter each | 100 | 12 |
| Holders that a table lock awaits queue for another row | 100 | 15 |

With 8,000 granted locks and 8,000 waiters, the slowest phase of 8,000 commands took 1.0 s, and the slowest single entry, of 8,000 overlapping ranges, 0.9 s, on three busy cores. Failing 8,000 yielding statements took 1.6 s, with their queueing.

## Options

| Work | Chosen | Rejected |
|---|---|---|
| Waking waiters | Each watches one blocker. The old code always granted the first unblocked request, so any complete scheme grants alike. | Pruning the set of candidates needs a proof for each pair of modes. |
| Which blocker | The nearest predecessor for a key, and the match nearest to the tree's root for a range | A random path for each request was worse, 36 million steps for 600 releases: a path near the oldest end leads there again after each release. |
| Waiters by position | One immutable treap for each category of lock, whose nodes know their first and last request | One tree for all ranges grew by 67 where short late ranges lay among long early ones. The number of bits that a range's bounds share is therefore part of its category. |
| Cycles | A backward search that the keys of a request share, in turn with a forward one that counts a queue as one step. The ordered search runs only once a cycle is known. | The backward search alone visits everybody behind a waiting table lock at each wait. |
| Ranges over many key locks, and lookups over a large commit | Build a sorted index once the scans have cost as much | Always keeping one would slow every grant and commit. |

**Equivalence.** Besides `Version5DecisionsTest`, the old and the new classes replayed the same random logs, and each event and verdict and every eighth table state was compared: 40,000 logs against 0.4.0, and 25,000 at version 6.
Another 40,000 ran with all thresholds at their minimum. An earlier run found one mistake, in 17 of 10,000 logs, none of them among the test's 1,000: the forward search followed only one table of a request for several.

## Cost

| | Before | After |
|---|--:|--:|
| `LockTableBenchmark 3000 5`, µs per transaction | 3.1 | 2.8 to 3.4 |
| A waiter in a queue of 10; of 1,000, µs | 2.0; 3.4 | 3.7; 5.1 |
| Heap of 150,000 range locks, MiB | 27 | 44 |
| Building the index of 150,000 key locks | | 0.25 s |

## Many cycles of one request

Two repairs that kept the decisions each left another shape quadratic, since breaking a cycle invalidates any part of the search. Version 6 therefore defines the decisions by sets, which a traversal in any order computes.

| Option | Result |
|---|---|
| Continue a depth-first search after each cycle | Not built. The part behind the broken edge has to be visited again, as in a blocking flow without dynamic trees. |
| Fail the request after a number of cycles | Not built. It would be the victim of cycles that reordering removes. |
| Only the bulk search | It passes the model tests. But it visits all dependents of the request several times, where the search for the usual single cycle ends early. |
| Eight cycles singly, then the bulk search | Chosen. Ordinary deadlocks keep their decisions and their cost. |

Victims come first, and only from cycles that passing cannot remove. Moving the waiters of yielding victims then adds cycles that miss the request, so the passing handles several roots.
With several roots, a request between two of them can pass its queue without being in a cycle. That costs only fairness.

The first version still grew by 41 to 128 in 11 of 300 random graphs. In ten, a search that started again after each match tested the same rejected entries again: ranges that contain a counter which their transaction has incremented.
The searches for single cycles had that mistake too. Such a search now remembers the subtrees without a match, and equal locks are searched once. In the other, only the small graph's request failed at an early cycle, so the test takes three small graphs.
At 600 transactions the worst graph takes 35 million steps, against more than 600 million with single cycles.

## Ranges that contain an incremented counter

Thousands of transactions that each increment a counter and then lock a range that contains it grew by 93 to 129 at ten times the size, and now by 10 to 13, with their releases.

| Work | Chosen | Rejected |
|---|---|---|
| The blockers of such a range | The index of key locks skips an upgraded key, which is searched by its hash, where the holders are grouped by state | Splitting the range at those keys repeats a table's scan for each |
| The waiters of such an increment | A tree node caches the keys that all its ranges upgrade | A category has no room for a set of keys, and a summary of one key fails for two counters |
| A cycle beside many plain waiters | The forward search omits the holders that the request passes, and those that do not wait | |
| A release | Waiters with a common key form a group, of which only the first is checked | Groups that never merge: those of earlier wake-ups accumulated, and the steps grew by 46 to 54 |

The first two alone made the step test linear, but real nodes still stopped for 11 s: thread dumps showed the `HolderMonitor` in the same search. With that fixed, the longest gap was 1.0 s, but 500 of 9,000 transactions took 31 s, because each commit woke all others. With the groups, 3,100 took 35 s.

The old and the new classes replayed 6,000 random logs of counters, ranges and releases, half at version 5, with equal events.
The cost: a group's search starts at a pseudorandom holder instead of the latest, so the first waiter of a hot counter is checked a logarithmic number of times instead of about once. A blocked request allocates a group.

## What remains more than logarithmic

Each of these is linear for one command, and so quadratic only over many.

- A wait copies the rest of its request, and visits the locks of its holder.
- A wait for an escrow visits the queued reservations of its counter.
- A search by queue position can visit all ranges that contain a common key.
- A wait costs as much as the shorter of its two searches for a cycle, and both can be long.
- Waiters that one blocker after another wakes are checked singly, unless their locks contain the key at which they were first blocked together.
