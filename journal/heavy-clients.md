# One heavy client beside short transactions

All timings are single runs on a 32-core machine that had 20 to 200 runnable threads, so only their order of magnitude counts. None shows that
the on-sale's p99 stays under 250 ms, and two attempts to measure that on an idle machine failed on errors in the script.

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
on-sale's worst latency was 10.8 s beside the update and 3.4 s beside the six transactions, with one handover. Later commits still wait for
one decoding pass and the write to the buffer. Removing that needs a layer that is filled in the background, which was not built.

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
on demand. Copying the maps is still linear.

| With 300 and 3,000 tables, ms | Before | After |
|---|---|---|
| `TRUNCATE` | 13, 35 | 16, 11 |
| `LOCK TABLES` and `UNLOCK TABLES` | 20, 69 | 24, 20 |
| Slowest commit on another node | 33, 145 | 25, 24 |

Continuous DDL among 10,000 tables still gave the on-sale a p99 of 571 ms.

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
