# Elections, logins and overload on cold nodes

## Elections

Five new 8-core VMs had nine elections in the first 25 s of a bulk load at 90 MB/s, each after a silence of 0.1 to 0.3 s, and none in the last 15 s. The log did not say why, so a member now logs
the reason for each election and resignation. A temporary thread recorded the group thread's stack, kernel wait, page faults and run-queue time whenever an iteration took over 20 ms.

| Stall | Evidence | Change |
|---|---|---|
| The heap grows | On three new VMs the group thread waited in `shmem_fallocate`, in stalls of 70 to 340 ms. | The prefaulter stays ahead |
| A collection is pending | It waited in LZ4's JNI call for a whole safepoint synchronization of 79 and 150 ms, while other Java threads ran. | LZ4 gets only direct buffers |
| It waits for a core | On one core, 10 s of waiting for 3 s of work, and 8 to 15 stalls above 40 ms in a load of 120 MB | None |
| It loads classes and zeroes its buffer pool | Stalls of 40 to 360 ms until the first view, and up to 110 ms in the second after it, with five nodes on four cores | None |

**The heap.** ZGC commits memory with `fallocate`, 32 MiB at a time for objects above 256 KiB, such as a bulk `INSERT`. The kernel zeroes those pages, and a host needs 4 ms for each MiB that the guest has never used.
For those 130 ms the caller holds the file's lock, for which every thread that needs a page waits, and it cannot reach a safepoint. That explains why only new machines showed it, and only while the heap grew.
The [prefaulter](tail-latency.md) was meant to prevent this, but at a tenth of a core it allocates 25 MiB a second there, and an idle node led its heap by only 200 MiB.

A node now leads its heap by at least a quarter of its target, up to 1 GiB, and does not pause while less than three quarters of that are left. In `PrefaultPolicyTest`'s model of such a host, the heap allocates
none of its 2,400 MiB of growth itself, against 1,794 MiB. An idle node with 8 GiB holds about 0.5 GiB more for it. The machine on which this was written needs only 0.5 ms for a MiB, so it cannot show the gain.
With both changes, 25 nodes on new VMs had no election in a cold load of 1 GB, nor in the 260 s after it. That load had 42 MB/s, under half of the first one's rate. A second run, with 90,000 connections, had one.

| Rejected | Why |
|---|---|
| A larger `-Xms` | The launcher does not know `memory`, and the start would wait 4 s for each GiB. |
| Smaller commits | ZGC derives their size from the heap's limit, and has no option for it. |

**LZ4** pinned heap arrays, which ZGC refuses from the moment that it wants a pause until the pause has ended. A collector thread that is slow to yield thus stopped the group thread alone. The copy to a direct buffer was not timed.

### A longer timeout at the start

The commit "Suspect a new cluster's sequencer later in its first seconds" gave the first sequencer 400 ms for 5 s. In a simulation, stalls of 50 to 200 ms then caused no election. But a real fault in those seconds cost 390 ms instead of
under 70, and seven cases of `SimulatedBlipTest` failed, so the next commit removes it. **An election just after the start remains possible.** Five nodes on four cores had one in seven starts, and three nodes none in six. It takes 15 to 50 ms.

### Priorities on one core

The guess was an inversion, since a small node raises its apply threads and not its group thread. It was wrong: the group thread needs a sixth of the core in a bulk load, which is its fair share beside the compilers and workers.
Three one-core nodes, with priorities set from outside. The rates are means of ten seconds in five slices of one closed-loop on-sale, which began while the compiler still ran.

| | Stalls above 40 ms in each load | Loads with an election | On-sale, transactions/s |
|---|---|--:|--:|
| Unchanged | 8, 10, 12 | 2 of 3 | 4,830 |
| Apply threads at nice 0 | 15, 7, 10 | 0 of 3 | 5,020 |
| Group thread at nice -10 | 1, 1 | 0 of 2 | 3,620 |
| That under `SCHED_BATCH` | 0, 2 | 1 of 2 | 4,540 |

Precedence removes most stalls, but makes the batches smaller, and costs a quarter of the capacity for an election of 15 ms. Raising it only during large fragments would still charge that to any application with 16 KiB rows. Nothing was adopted.

## Logins

Some `bench` clients took 20 to 50 s to open 1,500 connections through a router, and `bench hot-event` opened 150 a second. **The clients were the cause.** Each thread logged in serially, and a login waits for a read barrier, for up to 100 ms
while other clients load their seats. Both now have 64 logins pending for each node, which fits MariaDB's default backlog.

| Seconds for 1,500 logins on two threads, with three nodes, a router and the client on four cores | Serial | 64 at a time |
|---|--:|--:|
| An idle cluster; the 2.6 s were its first logins | 2.9, 2.1 | 2.6, 1.2 |
| Beside a bulk load | 10.8 | 2.9, 2.2 |

The server's login path is unchanged. In a later run on separate machines, all 20 clients connected in time.

## Overload

A cold one-core node got 4,500 transactions and 30,000 reads a second at once, on 3,000 connections. Since [admission](admission.md) it committed nothing for three seconds, for two reasons:

- Until a plan has completed once, its executions queue for a slot, and a thread dump showed 357 of them. Each then yielded its core, for a whole time slice of the compilers. One whose plan has meanwhile proved short now passes the slot on at once.
- Interpreted writes take over 0.15 ms, so they waited behind the fast statements, for 1 ms of each poll. In an overload a poll takes tens of ms: the node answered 5,000 reads a second, and committed 7 transactions. A turn now lasts as long as the wait for it.

| Commits, in runs on a busy machine | First 3 s | First 13 s |
|---|---|---|
| Release 0.3.0 | 295 to 519 | 5,246 to 8,524, median 7,806 of 7 |
| Before | 0, 0, 0, 57, 0 | 1,498, 5,252, 3,774, 5,024, 2,760 |
| Passing the slot on | 14, 34 | 4,878, 2,243 |
| That and the longer turn | 310 to 452 | 6,480, 5,310, 4,597, 4,459, 4,569 |

The first three runs of the second row included the temporary sampling thread. The second change was not measured without the first.
**The node still commits 30 to 40% less than the release in these seconds.** Its reads are lower by the same share, so that is CPU time for each request and not the order of work. The compilers take 40 to 50% of the core in both versions.
The event loop's profile is flat: no method has 4% of its 633 samples.

The longer turn could delay fast statements beside a flood of slow ones, by at most their own time. With 200 clients that summed 3,000 rows each, the on-sale's p99 was 89 to 153 ms against 72 to 91, in one run each with baselines of 20 to 60.

## Floods of new shapes

One two-core node had the on-sale at 800 a second, and 200 clients that sent joins of unique shapes. The worst second's p99 was 290 to 600 ms against a baseline of 20 to 40, always in the second after the onset, and then fell to twice the baseline.
In that second the event loops ran for 0.7 cores and waited for 1.2. The two compilers took 0.6 cores for the planner's code, and the planning thread 0.3. The loops also begin to plan each short text, and discard that work when a join needs table sizes.
Unique point queries, which a loop plans itself, raised the p99 by 1.3 and 3 times. A first burst of 100 lookups of thousands of keys gave 5 and 1.5 times.

| Option | Why it was not built |
|---|---|
| A loop plans nothing while others wait for a slot | Statements whose plans are never cached, such as `SELECT @a`, would queue behind every report. |
| A loop plans in its queue for slow statements | It must know of the miss before the lookup, or time the planning of every statement. |
| A low priority for the compilers | A saturated node would never become fast. |
