# Where a hot row's 4 ms go

## Problem

Sales that read their event's row took 4 to 5 ms at a round trip of 1 ms, against 2.3 ms in an earlier trace and 1.3 to 2.3 ms on one MySQL server. The target is half of that server's rate.

## The chain

The commit "Trace and variants of a hot row's handoff", which the next one removes, logs timestamps in the client and in all nodes. `LOAD_THEN_COUNTER` with 63 buyers, three nodes and a router on an otherwise idle
32-core AMD EPYC, with `blipdb emulate --round-trip 1`. Means of three runs in µs, each of about 700 sales. The runs' vCPUs waited 89, 191 and 55 s for the host.

| Step | | | |
|---|--:|--:|--:|
| `COMMIT` from the client to its node | 201 | 278 | 241 |
| Until the broadcast | 24 | 39 | 29 |
| Until it is ordered: 2/3 of a hop | 607 | 742 | 707 |
| Until the next holder's node delivers it: 4/3 of a hop, and a sync | 1,569 | 1,943 | 1,851 |
| Of that, from the append until the entry is durable | 425 | 664 | 579 |
| Apply and grant; waking the event loop; executing again | 84; 74; 57 | 176; 97; 103 | 117; 84; 75 |
| The answer to the client | 353 | 571 | 454 |
| The client's other two statements | 1,262 | 1,908 | 1,606 |
| The sale | 4,230 | 5,857 | 5,164 |

In the first run a sale is thus two hops of 0.87 ms, a sync of 0.43, three statements of 0.6 through the router, and 0.24 ms of everything else. **That is one commit round and the client's statements.**
A hop of a nominal 0.5 ms also wakes the emulator's thread twice and the group thread once. The earlier trace had hops of 0.5 ms, and statements of 0.23.

## Options

The variants alternated every 1.5 s within each run. Cells are the mean rates of the three runs, in sales/s.

| Option | Rates | Verdict |
|---|---|---|
| None | 236 / 170 / 193 | |
| Hold the insert's weak request for half a round also at low load, so that the commit drops it | 235 / 174 / 195 | Rejected. **Wrong guess:** that the commit waits behind that entry's sync. The two are 0.5 ms apart, which is longer than a sync here. |
| The group thread polls | 252 / 188 / 210 | Rejected: 7 to 10% for a core of every node. On four shared cores it lost more than half of the rate. |
| The log writer, the apply thread and the event loops poll too | 253 / 180 / 196 | Rejected. On four shared cores it left a tenth of the rate. |
| Idle-priority loops keep all vCPUs from halting | 279 / 189 / 164 | Not a change of the product. It gains at most 18%. |
| Pass the lock to waiters of the same node first | | Not built. A handoff takes 1.7 ms from the sequencer, 2.6 between other members and 3.2 to the sequencer. Each holder adds two hops, wherever its neighbors are. |
| Pass the lock when the writeset is ordered | | Not built. While the answer waits for the commit, it hides only the 0.2 ms of waking and executing. An earlier answer would show uncommitted data, or a lock that a handover can undo. |

With five members, the sequencer's buyers need two hops and the others three. Preferring them gains nothing over a whole sale, since every node's buyers have to be served.

## Result

The same runs, without the trace. MySQL and commit 4b8e526b alternated with this build, and their vCPUs waited only 5 to 8 s.

| Sales/s | 4b8e526b | Now | One MySQL 8.4 | Ratio of medians |
|---|--:|--:|--:|--:|
| `LOCK_COUNT_INSERT` | 184 / 208 / 199 | 188 / 135 / 238 | 442 / 506 / 512 | 0.37 |
| `COUNTER_THEN_RELOAD` | 191 / 228 / 228 | 196 / 154 / 247 | 466 / 622 / 612 | 0.32 |
| `LOAD_THEN_COUNTER` | 203 / 252 / 213 | 198 / 143 / 257 | 626 / 594 / 745 | 0.32 |
| The same at `REPEATABLE READ` | 210 / 216 / 197 | 124 / 86 / 141 | The same | 0.20 |

**The target of 0.5 is missed.** It needs a sale of 3.2 to 4.0 ms, and the two hops, the sync and the three statements alone take 4.0. In `LOAD_THEN_COUNTER` MySQL also holds the row for one statement less, since it lets buyers load the same value.
What remains is a cheaper hop through the router, or a commit of one hop for writesets whose locks already decide their verdict, which is another protocol.

| Other targets | Result |
|---|---|
| Half of the rate while any one node pauses | Five nodes, each paused for 3 s in turn, in six runs that cover the four patterns: no second after the first fell below 0.75 of its run's mean. `HotRowPauseTest` checks it in the simulator. |
| Under 1% get 1213 | None without faults, after the opening. Of the runs with pauses, those of `LOAD_THEN_COUNTER` had 1.5 and 2.4%, which is about one failure for each buyer, as at any opening. |
| `SKIP LOCKED` with 2,500 buyers at 0.8 of its rate with 64 | 16,625 / 13,371 / 14,686 against 5,330 / 3,500 / 3,305 sales/s, with an unrelated p99 of 16 to 18 ms |

## What stands in the way

A second reading of the chain found no step that can go without another commit protocol or a weaker promise. The trace was not repeated. `scripts/measure-hot-rows` repeats the comparison with MySQL.

| Step | Why it stays |
|---|---|
| Two hops and a sync, 2.2 ms | The next holder's answer shows the row, so the commit has to be durable first. |
| Three statements, 1.8 ms | They are the client's. Nearly all of it is four wake-ups each, through the router. |
| The second round at `REPEATABLE READ` | A `NOWAIT` has to get a row that a silent node has only read, and must not get one whose write that node has answered. It can tell them apart only if the write is in the log before its answer. |

The barrier before a plain read queues could go, which would restore the former limit of rounds in `HotRowTest`. It precedes the wait for the row, so it would gain no sale, and was left.

At 170 to 250 sales a second, the default lock wait timeout of 50 s covers a queue of 8,500 to 12,500 buyers. The ones behind get 1205: `long_queue_of_hot_row_times_out`.

One run of that script on an idle 32-core machine, whose vCPUs waited 56 s in 135 s for the host, with 63 buyers and no 1213:

| Sales/s | BlipDB | One MySQL 8.4 | Ratio |
|---|--:|--:|--:|
| `LOCK_COUNT_INSERT` | 192 | 387 | 0.496 |
| `COUNTER_THEN_RELOAD` | 192 | 520 | 0.37 |
| `LOAD_THEN_COUNTER` | 215 | 653 | 0.33 |
| The same at `REPEATABLE READ` | 132 | The same | 0.20 |
