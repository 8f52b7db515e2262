# Chained calls

## Problem

Calls that all lock and update one row ran at about 300 a second at a round trip of 1 ms, since each held the row for a commit round. The target is four times one MySQL server.
MySQL 8.4 made 910 to 990 with its defaults. Without a binary log it made 2,500 with 50 connections, and 1,870 to 1,970 with 160.

## Roofline

A call takes about t = 70 µs of one event loop, and a commit round R = 3.3 ms. If a node serves B waiting calls for each grant and passes the row on in H, the rate is B / (B t + H), and at most 1 / t = 14,000.
With 160 connections on five nodes B is 32, which gives 5,800 for H = R and 9,900 for H = 1 ms. With 50 connections it gives 2,500 and 5,900.

## Decisions

- **Certification compares values.** The first plan was to name the predecessor's attempt. That needs a replicated set of committed attempts, in flushes and full copies, and a rule for resubmitted and moved ones.
  An expected value needs no state. It is right whoever wrote it, provided that all other reads are certified too, so a failed chain, a lost lock or a wrong hint costs only a retry.
- **A chain is one holder in the lock table.** Its writesets carry that holder's id, and the last one releases it. Interactive transactions, revocation and deadlock detection then need no new rule.
  Keeping the lock while idle was rejected: `NOWAIT` would find a row locked after all calls had returned.
- **A call without writes executes again outside the chain.** An empty writeset would confirm it too, but errors have no commit step.
- **Steering all buyers to one node** was not built. It would not help direct connections, and would put a sale's whole load on one machine.

## Measurements

`bench hot-event --patterns LOCKING_CALL` under `emulate --round-trip 1`. Three nodes and the client shared four cores of a busy machine. Each row is one cluster with consecutive runs, so the rows did not alternate.

| Calls a second, by connections | 12 | 48 | Failed writesets |
|---|--:|--:|--:|
| A lock request for each call | | 300, 342 | |
| Chains that await their grants | 927, 938 | 3,915, 3,793, 3,952 | 10 |
| The next chain starts on a direct message | 1,522, 1,599 | 4,545, 4,255, 4,270 | 656 |
| **That message passes through the sequencer** | 1,779, 1,774 | 4,920, 5,097, 4,853 | 11 |

The last row made 14,582 with 300 connections. On five nodes, which left four cores no slack, the direct message gained nothing (4,600 to 5,000 with 160 connections, against 4,300 to 5,000) and failed 4,000 writesets.
A sequencer that has been waiting for a core reads its connections in any order, and then puts the successor first. That design is the commit "Start a chain on the values of the one before it".

Five nodes have not been measured on cores of their own. On the four, under a load average above 100, the final design made 2,379 to 3,061 with 160 connections.
In the first minute of those cold nodes, with 500 connections, it made 135 and 296, and calls took up to 10.6 s. The cause was not examined.

## What the tests found

- **A wait of 50 s, with no error.** A call that held an implicit lock joined a chain, whose request then waited for that lock. The lock table does not see a member's wait, so it found no cycle, and the repetition after 1205 succeeded.
  Only the duration of a `blipdb check` run showed it. A member now holds no lock, and `ChainedCallTest` bounds the virtual time.
- **One node got 0.1% of the sales.** A node that asked again after its grant had ended got the current rank once more, so nodes with one waiter each passed another's second waiter forever. That defect preceded chains.
- Without the comparison of values, 22 of 100 simulator seeds and the routed simulation fail. `ChainedCallTest` does not.

## What stands in the way

- With few connections the rate is their number divided by a call's latency, which is two rounds: one to enter the queue, and one to commit.
- With many it is 1 / t. Each call also executes once before it joins, which costs CPU but is not serial.
- Calls that scan what earlier ones wrote, as to count bookings, are not chained. That needs certification of ranges by value.
- A call that has yielded to a transaction is not chained, and [locks in the order of its statements](bugs/program-locks-in-key-order.md).
