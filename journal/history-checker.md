# The black-box history checker

## Problem

The simulator runs below SQL and was written together with the protocol, so it shares that code's blind spots. It cannot see a
statement whose reads are certified incompletely, a stale cache, or a wrong error code. `blipdb check` was written from the
promises and the user documents, without reading the server's code.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| How to decide strict serializability | List-append: the final lists give the version order, so the check is a cycle search, nearly linear in the history. | A search over the orders of register operations is exponential in the concurrency, and over 200 clients run. |
| How to run for an hour | Rounds of three faults, each with a new database that is hashed again one round later. The checker ran in a 4 GiB heap, with at most 4.3 GB of disk in the samples taken. | One history needs memory in proportion to the run, and reports nothing until the end. |
| How to catch a stale node | Idle clients beside the busy ones. A busy client blocks when the fault starts, so its request is too old to prove staleness. | |
| How to show that a checker can fail | A test connection that weakens a real cluster or lies about its answers: 21 pairs of workload and defect. | Synthetic histories alone do not show that the SQL provokes the race. |

## Results

The first 111 rounds, on 3, 5 and 7 nodes of one 8-core VM and six successive builds, had 333 faults and 5.5 million
operations. They found no violation by the server. The load is about 200 to 3,500 heavily contended operations a second, far below
peak load: restarted JVMs take most of the cores.

**One real finding, in the documents.** They told a client whose connection closed during a commit to check on another node
before repeating it. Stall the disks of two of three nodes, insert on the third (not the sequencer) and kill it: another node
finds no row, also a second later, and the row appears when the disks resume (3 of 3 attempts). That is strictly serializable,
and no barrier can exclude a message in flight, but the advice would sell a seat twice. The documents now say to repeat with
the same unique key.

The first `LATE_COMMIT` check asserted the old advice and never fired, even in nine faults built for it, probably because all
busy clients were blocked in commits. `UnknownOutcomeWorkload` replaced it and checks the design's actual rule. It was reviewed
independently of its author.

## A dead donor kept two joiners waiting

One of sixteen 150 s runs at `61b54a3` (seed 48134) reported `UNAVAILABLE`. Two nodes needed a full copy, and their donor was killed
a second after they asked. Without them there was no quorum, and they waited the full 12 s donor timeout, which exists to protect a
large partial copy, although they had received almost nothing. A joiner that has less than 256 MiB now gives up an unreachable donor
after 1 s (`dea824f`). The checker was not changed. Six 13-minute runs of that commit passed, with 6.1 million operations: one with
the same seed, two with only full copies, and three with new seeds.

## One hour

Both runs used `6f20ab2`, which precedes that fix. Five nodes passed 63 rounds with 3.0 million operations. Three nodes ran 85 rounds
with 4.2 million operations and **failed** with one `UNAVAILABLE`; the joiner's log shows the same 12 s wait for a killed donor.
Neither run had a wrong answer.

After that fix and the changes reviewed below, each of these ran once, on its own 8-core VM. A round has three faults.

| Commit | Nodes | Minutes | Faults | Seed | Rounds | Million operations | Violations |
|---|--:|--:|---|--:|--:|--:|--:|
| `a19523d` | 3 | 60 | All | 565484 | 75 | 5.5 | 0 |
| `a19523d` | 5 | 60 | All | 587901 | 64 | 4.3 | 0 |
| `a19523d` | 4 | 20 | Blips, cuts, handovers | 509272 | 62 | 2.9 | 0 |
| `9f6a365` | 3 | 12 | All | 231190 | 14 | 1.4 | 0 |
| `9f6a365` | 5 | 12 | All | 442744 | 12 | 0.7 | 0 |

## Review of the changes from `c5969ab` to `a19523d`

An independent review read the changes to loss repair, ordering, locks, barriers, plan reuse, buffers, storage, full copies,
accounts, temporary tables and spilling.

**One bug corrupted data** (`9aaac13`). Writers found pending schema changes by table name, and a temporary table can share its name
with a permanent one. During an online `CREATE INDEX`, writes to the temporary table added and deleted entries of the permanent table's new index. A temporary
table could also stand in for the parent of a foreign key that was being added. No checker could see it: the workloads have no temporary
tables, and the differential test has one session. It was found by reading, and `PendingChangeTest` now covers it.

Wrong guesses: spilling a NULL group key, and rolling back across the creation of a temporary table, both work. Their tests remain.

| Changed test | Verdict |
|---|---|
| The load generator gives each node its own threads (`a174b0f`) | Bookings are still shared across nodes. With the barrier removed from autocommit queries, 25 s at 500 writes/s reported 3 stale reads. |
| On-sale clients leave a node that refuses them (`a174b0f`) | `BlipTest`'s eviction case is weaker: it sends few new reads after the first 1047. The history check's `ANSWER_WITHOUT_QUORUM` covers those. |
| The differential grammars avoid defects of MySQL | Weaker: they dropped whole forms, such as a text column compared with a number and an upsert that changes nothing. `grammar-exclusions.sql` compares their common cases again, and all match. |
| An idle cursor may retain one chunk (`6f6aacd`) | As strict. The test used to track every second chunk, without that of the current row, and now tracks all. |
| A new donor sends over half of the data, not all | As strict: equal files are now reused, and the replicas must still be identical. A new case changes a file's content but not its size. |
| Handshake versions, root's password, spilling instead of error 1038 | They follow the new behavior and assert as much or more. |

## Mistakes

- **The serial replay was nearly blind.** 10,000 random interleavings passed, but with read certification off it took 62 s to find
  one anomaly: write skew needs two crossing dependencies and no write conflict. A marker row now supplies one dependency, and the
  same defect shows in 1.3 s. Only the broken variant revealed how little the first result was worth.
  With the marker, 3,000 interleavings on 120 schemas passed.
- **Two false alarms.** "No commit during the kill of node3": the scenario had also cut the link between the two survivors. It
  now heals the links after the kill, and still requires progress. And `UNLOCK TABLES` in a `finally` block replaced a lost
  connection with the driver's own error 1220, which was reported as undocumented. Both fixes were reviewed independently.
- **No full copy was provoked** by wiping a node, since the workloads never filled the log. `FULL_COPY` writes three times the
  retention, and the output shows the transfer count. Even that does not force a copy every time.
- Namespaces had no connectivity on the VMs. The first guess, another `ip` program, was wrong: with `arp_ignore=1` the kernel
  answered no ARP request for a point-to-point address.

[Later changes](independent-check.md) were checked with more workloads.

## External effects

`EXTERNAL_EFFECT` charges an invoice under `FOR UPDATE`. A lock may be taken from a node that is silent, and a loaded test machine silences nodes without any
injected fault, so "no fault in force" cannot be the condition. A repeated charge is instead excused if an overlapping user of the row failed or took over 100 ms.
That makes the check weaker on a slow machine, and leaves long holders to the tests of the locks. With the locks of release 0.1.0, one round of
`blipdb check --nodes 3 --workloads EXTERNAL_EFFECT --faults REPEATED_HANDOVERS` reported 922 repeated charges in 4,061 operations.
