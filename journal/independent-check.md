# Checking the changes since `c761dfd`

## Problem

The server gained writes without a read barrier, a barrier over the lowest quorum, update locks, more deltas, derived counts, loose and
skip scans, and a range-certified backfill. Each can break one of the eleven [promises](../docs/guarantees.md) or the isolation table.
The [history check](history-checker.md) reached only some: its counted ranges had at most 10 rows, and counts are derived above 32.
Someone who wrote none of these changes extended the check and ran it.

## Additions

- `AGGREGATE_READ` stores a list of length n as the rows n to 2n - 1. `COUNT`, `MIN` and `MAX` then each name a version, so the existing cycle search decides them.
- `FRESH_READ` also probes with a guarded increment, `INSERT ... SELECT`, a stored subquery and a foreign key, at each isolation level.
- Lists get autocommit `UPDATE`s, counters more delta forms, and count-then-insert larger ranges and a single-statement form.
- One more client per workload and node thinks for up to 100 ms, the time during which a lagging node still skips the barrier.

Eight defects were compiled into the server and enabled one at a time, each for one or two rounds of blips on three nodes. All were found, and the same build passed with none enabled.

| Defect | Violations |
|---|---|
| A write of zero rows is not confirmed | 114 wrong answers, 3 answers without a quorum |
| A write's error is not confirmed | 3 wrong answers, 1 without a quorum |
| A write without a barrier certifies no plain read below `SERIALIZABLE` | 2 wrong answers |
| A derived count is not certified; a reverse scan that stops early is not | A cycle in every round |
| A derived count ignores deletions; a loose scan, or a skip scan, ends at its first seek | 16, 142 and 73 invalid reads |

## One server bug

On `16d0a180`, two `REPEATABLE READ` transactions saw two versions of one row. Both overlapped a copy of their table. Since `dea2a40e`
the old keyspace is deleted uncertified, so their snapshots could advance past it. A separate review found it first, and `532e892a` fixes it.
This review had read `dea2a40e` and wrongly concluded that plain reads at that level need no conflict: a snapshot advance depends on it.

The check was weak here. It had 2 hits in 24 minutes on five nodes, and none on three, probably because a short transaction on a busy row
conflicts before the copy is published. `LONG_SNAPSHOT_LIST_APPEND` pauses after its first read. Beside `SCHEMA_CHANGE` and without the fix,
it reported a lost write and a cycle within 3,400 operations, where `SNAPSHOT_LIST_APPEND` found nothing in 58,000 and `BANK` nothing in 55,000.

## Runs

Each ran once, five nodes on an 8-core VM and three on a 4-core VM. The commit is the server's. **No five-node run lasted the planned hour**:
the first was stopped for the fix, and the second for lack of time.

| Commit | Nodes | Minutes | Scope | Seed | Rounds | Million operations | Violations |
|---|--:|--:|---|--:|--:|--:|--:|
| `16d0a180` | 5 | 24 | All | 906111 | 18 | 1.2 | **2** |
| `16d0a180` | 3 | 60 | All | 598340 | 68 | 3.0 | 0 |
| `16d0a180` | 3 | 10 | Blips; four of the extended workloads and schema changes | 8816 | 41 | 1.4 | 0 |
| `696385b4` | 3 | 16 | Blips; schema changes beside each of eight workloads | Various | 64 | 0.5 | 0 |
| `12e1a632` | 5 | 39 | All | 268557 | 44 | 3.0 | 0 |
| `b28dc9c6` | 5 | 12 | All | 761363 | 10 | 0.6 | 0 |

Simulator seeds 9,000,000 to 9,099,999 passed on `16d0a180`, and 9,200,000 to 9,219,999 on `d93f8b04`. The simulator never skips the barrier.

## Power loss on separate machines

Five 2-core VMs ran `16d0a180`, and a sixth ran the workloads through a driver that is not in the repository. All five lost their
processes and unsynced writes at once. Three were restarted and the history was checked on them, and then all five were compared.

| Disks | Operations | Unknown outcomes | Quorum served after its start | Lost or wrong |
|---|--:|--:|--:|--:|
| Unrestricted | 127,955 | 169 | 14 s | 0 |
| All limited to 600 IOPS; the sequencer stayed down | 61,339 | 182 | 11 s | 0 |
| Two of the restarted three limited to 30 IOPS for the last 9 s | 88,620 | 169 | 12 s | 0 |

The first run reported `UNAVAILABLE` for 94 requests that were in flight at the power loss. A dead machine sends no reset, so they waited for
the client's 2-minute timeout. In the other runs the client's machine sent TCP keepalives after 5 s.

## Changed tests

All changes to existing tests up to `b28dc9c6` were read. Those not listed only add cases or follow an interface.

| Change | Verdict |
|---|---|
| Prepared differential statements bind times and negative numbers (`52b990f`) | Stricter. |
| They keep negative numbers for one column, and invalid times, as literals (`fb2b6204`) | **Weaker**, also when that column is signed. `parameter-exclusions.sql` compares fixed cases again, and all match. |
| Differential constraints add a unique key with `ALGORITHM = COPY` | Stricter: BlipDB ignores the clause, and four error codes are no longer equivalent. |
| `IndexBuildFailoverTest` (`b78ddccf`) | As strict: the row count is that of `c761dfd`, and the writers now provably run first. `BatchPacerTest`'s bound halved with the duty cycle's change. |
| `PendingChangeTest` reports a batch's conflict itself | As strict: `IndexBuildFailoverTest` has the hot row with the real runner. |
| `RowLockTest` no longer assumes that nodes are served in arrival order | As strict: a new test asserts the exact order. |
| `DrainPacerTest` on a simulated clock; three new examples in `unsupported.sql` | They follow the new behavior and assert as much or more. |

## Mistakes

- The first autocommit append recorded its empty read before it withdrew the append, which gave 738 false invalid reads.
- `FRESH_READ` alone reports `UNAVAILABLE` in a long blip, because only explicit write transactions count as progress. The check is unchanged, and the manual says so.
