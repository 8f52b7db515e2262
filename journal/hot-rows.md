# One commit round for a sale of a hot row

## Problem

At a 1 ms round trip, sales that read the event's row ran at 34 to 105 a second, against about 500 on one MySQL server. Up to 70% of the attempts that load the row first got 1213, and they often stopped while one node paused.

## The handoff

A temporary patch logged timestamps in three nodes, once later statements had lost their barrier and inserts their awaited request. Medians of 822 sales of lock, count and insert through a router, in µs, on a busy machine:

| Step | Time |
|---|--:|
| `COMMIT` until the next holder's statement restarts | 1,594 |
| The same from the sequencer; between two other members; to the sequencer | 1,013; 1,575; 2,105 |
| Executing three statements | 220 |
| Three client round trips | 474 |

That is one round and the client's statements. The mean of the three directions is two one-way delays and a sync, so no order of the holders is better. **Wrong guess:** that the grant was followed by further waits.
The other patterns had such waits:

| Cause | Change |
|---|---|
| A failed replay counted as a read without a write, and cancelled what its transaction had taught the predictor. A node whose buyers all failed never began to take update locks. | It counts as a write. |
| The update lock was exclusive, but the write of a parent needs a parent lock: one more request. | The read takes the parent lock. |
| The `UPDATE` had up to three reasons for a read barrier: its table was bound twice, the test for a sold-out counter, and its plain read at `REPEATABLE READ`. | None of them applies to a row that it holds. |
| At `REPEATABLE READ` the lock was preemptible, so the write needed a request. | Tentative locks |

The first two together took 64 buyers from 262 errors in 5 s to 63, one for each buyer at the opening, and from 2,364 to 63 in 22 s with three pauses. They were not timed separately.
The first also explains the stops, by reading the code: an outdated buyer that is granted the row on a paused node cannot move, since its replay differs. With it, no second of three 3 s pauses fell below 0.8 of the rate before them.

## Tentative locks

A write can skip its round only if no other node can take the lock without asking. So `NOWAIT` must either see the row as locked, or wait.

| Option | Verdict |
|---|---|
| An ordinary lock | It hides a row that was only read, which is a wrong answer. |
| Answer at once, and fail the commit after a preemption | Two clients are told that they hold the row. |
| `NOWAIT` and `SKIP LOCKED` repeat their request until the reader has written, gone on, or been idle for 100 ms | Built for reads that queue, and removed by the commit "Remove tentative locks": they waited out a blip of that reader's node, which no promise allows. |

They took the awaited requests from two a sale to one. The rate with preemptible locks was 146/s against 206/s, in single runs of different builds on a busy machine.

Removing them exposed two faults of preemptible locks, in `HotRowMoveTest`, where two clients keep trying `NOWAIT`:

| Fault | Change |
|---|---|
| A preempted reader lost its position. The next buyer read the same value, so 219 of about 650 sales failed, and an outdated buyer on a paused node stopped the sale. | It queues for the row again, ahead of all others, and its write inherits that position. Under 1% fail. |
| The lock expires by its own node's timer, so a plain read on a silent node blocked the row's writers. | The other nodes revoke it after 150 ms. |

The removal costs such a sale its second round again: 86 / 124 / 141 sales/s against 197 / 210 / 216, in the runs of [the next entry](hot-row-latency.md). A trace shows no other added wait.

## The opening

Buyers who queued before a counter was hot were served one per round. They now leave the queue, but only after one of their node has ended without reading the counter. Otherwise sales that do read it would all become
deltas and then upgrade. A waiter whose earlier read is outdated fails at once. On four busy cores, the first second of 2,500 buyers had 32 sales without that and 1,953 with it, in one run each.
That did not solve it: on the idle machine below, the first second had 27, 2 and 3 sales, and the second 10,000 to 21,700. [The cause](#the-first-second) was in the lock table.

### The first second

A timeline of the opening showed pauses of the apply threads of up to 200 ms. Joining a queue counted its requests, through a stream over a `TreeMap` view. An increment passed all other increments to find an exclusive
request, and each waiter that left examined the whole queue ahead of it. The queue of a key is now indexed by mode and by member (`KeyQueue`).

| | Before | After |
|---|--:|--:|
| CPU of three lock tables in three simulated openings of 5,000 buyers | 4.0 s | 0.4 s |
| Sales in the first second of 2,500 buyers, six openings on the idle machine | 3 / 8,331 / 8,690 / 10,623 / 10,765 / 14,261 | 9,370 / 12,034 / 17,457 / 17,654 / 20,348 / 24,924 |
| An unrelated update's p99 in those openings, ms | 193 to 289 | 38 to 76 |

Only the first row isolates this change. On four cores that nodes, router and clients share, a first opening with cold code still sells almost nothing for a second.

### Cold nodes

With 12,500 buyers, five cold nodes sold 5 or 6 units in the first second: one on each node, since each awaited its own first use of the counter. A timeline of 1,500 buyers on four shared cores showed three phases:

| Until | Phase |
|--:|---|
| 0.9 s | The first statements arrive. Meanwhile each sale under the row lock takes up to 0.5 s, since its statements wait behind those of the others. |
| 1.2 s | The last node's waiters leave the queue, execute again, and get their deltas. |
| 1.5 to 2 s | All buyers advance in step through their inserts, and only then commit. |

A queued delta of a transaction now counts as that first use on all nodes. In `HotRowTest` that leaves 2 sales under the row lock instead of 5. On those cores the gain is within the noise. Three alternating runs each:

| Sales of 1,500 buyers | Before | After |
|---|--:|--:|
| Cold nodes, first second | 1 / 1 / 1 | 1 / 1 / 1 |
| The second one | 5 / 2 / 3 | 13 / 7 / 8 |
| First second of the next opening | 223 / 627 / 4 | 848 / 111 / 602 |

**Wrong guess:** that the serial sales were the cause. The other phases remain, as `large_opening_sells_late`. Sales without a counter, of one statement, made 1,437 and 4,962 in those first seconds.

| Not built | Why |
|---|---|
| Take deltas without awaiting a first use, now that upgrades are cheap | If the buyers do read the counter, thousands hold it for up to a minute, and any blip of one of their nodes stops the sale. |
| Admit the waiters in steps, as earlier ones end | It delays buyers whose transactions are slow, and the arrival of the first statements alone takes most of that second. |

### Buyers who read the counter afterwards

With 1,200 buyers, `COUNTER_THEN_RELOAD` stopped for 4 to 20 s in two of two runs. Hundreds of them were granted deltas together, and each upgrade then searched all the others for a cycle. There were three causes:

| Cause | Change |
|---|---|
| Buyers who arrived after the fourth wait found the counter hot, before any had read it. | While the row is locked, they queue for it until a transaction of their node has ended. Alone, that did not end the stop. |
| The first holder read the counter before it was contended, and so counted as not reading it. | The transaction remembers that read until its end. |
| A waiter that left the queue, as in a move, counted as not reading it. | Only a transaction that commits or holds the row counts. |

After the first two changes, three openings of 1,200 buyers on four shared cores had no second without sales, but one of two with 2,500 still stopped. The third cause was then shown in the simulator. With its fix, one opening of 2,500
on an overloaded machine did not stop, and a second had not ended when the run was cut off, so that case is not confirmed. The figures of the preceding section precede all three changes. The upgrade of many deltas [was fixed later](bugs/upgrades-of-deltas-stall.md).

## Result

`blipdb bench hot-event` on an otherwise idle 32-core AMD EPYC: three nodes of 6 cores, a router, a 1 ms round trip, 64 buyers, 3 s each. The builds alternated, and differ in more than these changes.
The new one's vCPUs waited 58, 18 and 4 s for the host, and those of 0.3.0 2, 5 and 9 s. Every answer was checked.

| Sales/s | 0.3.0 | Now | One MySQL 8.4 | Ratio of medians |
|---|--:|--:|--:|--:|
| `LOCK_COUNT_INSERT` | 93 / 102 / 99 | 202 / 206 / 240 | 375 / 422 / 382 | 0.54 |
| `COUNTER_THEN_RELOAD` | 108 / 105 / 97 | 212 / 232 / 252 | 451 / 516 / 474 | 0.49 |
| `LOAD_THEN_COUNTER` | 49 / 42 / 66 | 215 / 219 / 258 | 502 / 567 / 553 | 0.40 |
| The same at `REPEATABLE READ` | 43 / 47 / 62 | 203 / 220 / 250 | The same | 0.40 |
| `COUNTER_THEN_INSERT` | 3,675 / 3,344 / 3,680 | 5,300 / 7,500 / 7,814 | | |
| Its first 5 s with 2,500 buyers | 4,330 / 123 / 3,287 | 20,419 / 21,444 / 20,006 | | |
| `GENERAL_ADMISSION` | 5,583 / 5,314 / 5,568 | 5,098 / 6,003 / 6,064 | | |
| The same with 256 buyers and no delay | 23,454 / 22,184 / 16,417 | 15,580 / 18,145 / 24,079 | | |

No attempt got 1213 after the first second. The target of 0.5 is missed for three of four patterns: a sale takes 4 to 5 ms there, against 2.3 in the trace, for [these reasons](hot-row-latency.md).
Handing the row over before the commit is durable would show data that may be lost; see [the time of one handoff](lock-handoff.md).

[Reservations](counter-reservations.md) cost a counter's sale up to 39%. With a delay between the nodes the rate is back at that of 0.3.0, through the cheaper lock table and the removed barriers. Without one the ranges overlap,
and the median is 18% lower. The reservation is still awaited. A node could reserve a block of units in advance, but every writer of the row would then wait out that node's blips.
