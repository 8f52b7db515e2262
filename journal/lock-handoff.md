# The time of one lock handoff

Polling and runs were removed with the lock server; see [locks in the log](locks-in-the-log.md).

## Problem

Lock the event, count, insert made 451 sales/s against Galera's 624 ([comparison.md](comparison.md)). Sales are serial, and the next
holder may see only rows that are durable on a quorum, so the rate is the inverse of one chain of steps.

## The chain

A temporary patch logged timestamps in all five processes of one 8-core VM, which is slower than the machine above. Cells are
medians of 1,499 sales, in µs. The second column is a later run, with more compiled code and with idle-priority loops that kept the CPUs from halting.

| Step | Threads woken | Idle CPUs | Busy CPUs |
|---|--:|--:|--:|
| Broadcast until ordered | 2 | 292 | 192 |
| Until the third node has the entry | 1 | 231 | 137 |
| To its log writer and back | 2 | 152 | 78 |
| Write and `fdatasync`, five at once on one disk | 2 or 3 | 773 | 532 |
| Acknowledgement, delivery | 1 | 178 | 112 |
| Apply, and wake the event loop | 2 | 358 | 228 |
| `SELECT ... FOR UPDATE`, restarted twice | | 179 | 95 |
| Three client round trips | 6 or more | 1,059 | 616 |
| `COUNT(*)` of 1,000 to 3,500 rows | | 214 | 190 |
| `INSERT` and `COMMIT` | | 72 | 49 |
| Median of the whole sale | | 4,036 | 2,547 |

The floor is the sync plus about 400 µs for nine loopback packets and the statements. About half of the chain is wake-ups.
**Wrong guesses:** no barrier follows the grant, and no statement goes to a worker.

## Options

| Option | Verdict |
|---|---|
| Derive the count from the writes since the last one (`RangeCountCache`) | Kept. The scan cost about 45 ns a row. Not timed by itself; all rows of the next table have it. `SUM` still scans. |
| Poll instead of sleeping (`BusyPolling`) | Kept, except for the log writer. |
| Grant a lock to one node for a run, and restart once | Kept. It gains no rate by itself, but it bounds the commit gap after a blip ([row-locks.md](row-locks.md)). |
| Answer the next `FOR UPDATE` while the holder's commit is in flight | Not built. It would hide 15% of the chain, but an application that locks on one connection and counts on another would oversell. |
| `O_DIRECT` for the log | Not built. Five concurrent syncs in a script took 870 µs instead of 990; catch-up would lose the page cache. |

Five 4-core nodes on an otherwise idle 32-vCPU VM, `blipdb compare --warmup 4 --duration 8`. Each row is one cluster with three
consecutive runs, so the rows did not alternate. Runs of one node were up to 16 grants long, and the trials below did not exist yet.

| Polling | Runs, one restart | Sales/s | Server CPU, ms a sale | Wait for the host, s |
|---|---|--:|--:|--:|
| None | No | 427 / 446 / 496 | 6.6 | 9 |
| None | Yes | 372 / 394 / 483 | 7.9 | 3 |
| With the log writer | No | 620 / 705 / 796 | 16.6 | 24 |
| With the log writer | Yes | 544 / 557 / 690 | 19.8 | 25 |
| **Group thread; the successor's apply thread and event loop** | Yes | 755 / 767 / 777 | 10.5 | 2 |
| Galera | | 656 / 621 / 657 | 18.0 | 33 |

BlipDB aborted 0.2 to 0.6%. Galera waited longer for the host than the chosen row, which favors BlipDB. Both pairs suggest that runs cost
10 to 15%; the chosen polling without runs was not measured.

## Polling can lose

With all five nodes and the client on an 8-core VM of a busy host, polling in all four threads gave 198 / 132 / 108 sales/s against
196 / 215 / 211. A thread that backs off after a slow yield did not prevent that. The nodes now time 64 commits in each mode, once in
1,536 commits, and use the faster (`PollingTrials`). By calculation that costs about 3% where polling wins. On another such VM, alternating, the final code gave
327 / 298 / 322 against 295 / 291 / 297 without polling or runs.
