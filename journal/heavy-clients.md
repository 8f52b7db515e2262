# One heavy client beside short transactions

The target is that the on-sale's p99 stays under 250 ms, with no election. Timings outside the next section are single runs on a 32-core machine that had
20 to 200 runnable threads, so only their order of magnitude counts.

## Measurements

Five nodes with 4 GiB heaps, the on-sale at 8,000 transactions/s and `blipdb bench neighbor`, all on one otherwise idle 32-core VM with one disk.
Each figure is one run: the p99 and the maximum, in ms, of the writes that arrived while the heavy client ran, for 8 to 23 s. Direct heavy clients
all use the first node, except the large transactions. No run had an election, a failed request or a wrong answer.

| Beside | Before | Staged writesets, incremental catalog | Final, direct | Final, one router |
|---|--:|--:|--:|--:|
| Nothing, for 5 s | 37, 79 | 39, 79 | 29, 59 | 123, 225 |
| An update of a million rows | 778, 1,098 | 76, 201 | 38, 181 | 82, 189 |
| Six clients with 96 MB transactions | 195, 465 | **456**, 670 | 46, 132 | 141, 373 |
| DDL among 10,000 tables | 1,100, 1,652 | 105, 319 | | |
| 1,000 slow readers | | **4,167**, 6,811 | **962**, 1,478 | **1,615**, 1,982 |
| 1,000 sessions in `SLEEP` | | 85, 412 | 47, 164 | 64, 113 |
| 1,000 sessions in `GET_LOCK` | | 112, 225 | | |
| 200 sorting reports | | 81, 295 | 51, 417 | **398**, 648 |

Empty cells were not measured; one attempt to create the 10,000 tables for the final runs exceeded its 170 s. The final code also has unrelated changes,
and the host withheld 8, 159, 11 and 64 CPU seconds in the four runs. One router carried the whole on-sale, and was slow without a neighbor too.

The first version of staging was worse than none for large transactions. By reading, a flush between preparation and commit could leave two buffers
sealed, so that the commit's own flush stopped the applier. The final version prepares only after all drains.

The misses that remain begin when all heavy statements start in the same instant. With direct slow readers the delay lasts two seconds, and then ends
although they are still reading. The likely cause, not confirmed by a profile, is that each statement does its first 1,000 rows without a slot, and on an
event loop until its plan has a history. Reports through a router spread over all nodes, and so take half of every node's cores, which overlap on this machine.

## Large writesets

With six 96 MB transactions, a small commit took 2.7 s. The guess was the applier, but its profile held only about 0.2 s of CPU and waits of at
most 73 ms that we saw. The time was spent in the origin's queue, which was FIFO. A receiver has always accepted a whole message between the
fragments of another, so the origin now interleaves them with no change of format. Lock entries need FIFO, which is why this is a separate call.
With this and the changes below, the slowest small commit took 112 ms (3 nodes, 2 GiB heaps, about 25 runnable threads).

Five nodes with 600 MiB heaps, one with its client memory full, and maximal writesets from the other four: that node ended with `OutOfMemoryError`.
Lowering the limit again would have cost every cluster. Very large writesets instead take turns through the lock table, and the node survived,
with five members and with three (one run each). This is not a proof: the limits of all uses of the heap still add up to more than the heap.

The applier decoded the keys of a million-row update seven times. Prefetching took 13% of its samples, the lock check 15%, and the window's
check and update 19%. One range for each keyspace and kind now answers those. The gain in time was not measured. Before that change the
on-sale's worst latency was 10.8 s beside the update and 3.4 s beside the six transactions, with one handover. Later commits still waited for
one decoding pass and the write to the buffer, until writesets were [staged](large-writesets.md).

## Reports

200 sorts of 100,000 rows on a 2 GiB heap. Sharing a CPU rate let all of them hold memory at once, and ZGC then stalled every thread.

| Admission | Median point read | Slowest | Allocation stalls of event loops |
|---|--:|--:|---|
| A shared CPU rate | 57 ms | 3.0 s | Not counted; 37,245 on all threads |
| Slots with leases, after 20,000 rows | 3 ms | 2.0 s | Up to 0.8 s |
| Slots after 1,000 rows, leases that only a blocked thread loses, and longer waits above 90% of the heap | 2 ms | 2.2 s | None |

The last two runs had over 100 runnable threads. With about 25, the final code gave 1 ms and 209 ms, and the reports took 12.5 s instead of 22 s.

## Schema changes

Each version of the catalog was read and hashed whole on every node. The certifier now lists the keys that changed, and foreign keys are resolved
on demand.

| With 300 and 3,000 tables, ms | Before | After |
|---|---|---|
| `TRUNCATE` | 13, 35 | 16, 11 |
| `LOCK TABLES` and `UNLOCK TABLES` | 20, 69 | 24, 20 |
| Slowest commit on another node | 33, 145 | 25, 24 |

Copying the maps was still linear, and every statement of a node waited for it: continuous DDL among 10,000 tables gave the on-sale a p99 of 571 ms.
Cached plans were not the cause, since they already survive changes to other tables. A version now shares persistent maps with its predecessor.
The DDL statement itself still visits every table, on its own worker; four of them took 91 ms instead of 100.

## Waiting statements

A thousand slow readers were the worst neighbor, and not because of their threads. A result gave up its slot at each flush and took one again only at
the end of its next budget of 1,000 rows, so nearly all of them computed at once, until each had filled up to 4 MiB of socket buffer. A statement now takes a slot after
each wait, its work before a wait counts towards its time slice, and `TCP_NOTSENT_LOWAT` limits the kernel to 128 KiB of unsent data for each client.

Workers became virtual threads. With 1,000 slow readers a node has about 150 platform threads. The objection that RocksDB pins a carrier is met by having as many
carriers as there were workers. The limit on a plan's memory reads the thread's allocation counter, which is -1 on a virtual thread and would have
switched the limit off without an error, so a worker hands its planning to a platform thread.

## Purges

The first live key of a range was learned after five slow seeks and forgotten after 500 writes. Two very slow seeks now suffice, and a slower seek
is remembered for longer. The worst median of `ORDER BY id LIMIT 1` fell from 42 to 2.3 ms.

## The statement path

Bytes that the event loops allocate for each committed transaction, on one node at 1,500 a second, from the threads' counters over 12 s:

| | Release 0.1.0 | With locks in the log and replay | With parameters read directly from a matched shape, and unrelated changes |
|---|--:|--:|--:|
| Writes alone | 34,700 | 45,100 | 42,800 |
| With 6.7 reads | 64,300 | 75,800 | 73,100 |

The target was 20,000. The profile is flat: no site has 4%. Storing a statement's kind in its plan removed megamorphic calls that had about 3% of
the samples; the gain was within the noise. Sending stored cells without boxing would remove about a tenth of the bytes, and reusing the
execution's objects another tenth. Neither was built.
