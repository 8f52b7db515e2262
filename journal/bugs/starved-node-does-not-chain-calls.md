# Calls of a hot row waited for seconds on starved nodes

Found by an independent test (`starved_node_does_not_chain_calls`, `hot_sale_waits_ten_seconds`): 12 sales of one row took over 10 s, without a fault.

## Causes

1. A chain started no call after 20 ms, and gave up on one after 100 ms, however slow the node was. With a processor for 50 µs in every 25 ms, 30 calls took 27 lock requests.
2. The waiters of one event loop follow each other. When a chain ended, the rest of its current group joined the next chain first, together with all later calls of that loop.
   While chains were short, that group never ran out, and the calls of other loops waited for as long as the load lasted.

**Wrong guess:** that the first cause explained the long waits. With it fixed, three nodes on two cores still had calls of 8.3 s in a load of 8 s, beside transactions of at most 1.1 s. A trace showed one wait in a chain.

## Fix

A chain lasts for three commit rounds, if that is later than 20 ms, and counts ticks for a call's timeout. With one round the 30 calls took 6 to 12 requests, too many in 7 of 90 runs. With two and [no needless revocation](starved-node-revokes-locks-of-its-peers.md) they took 4 to 9 in 250 runs, up to three of them for reservations of ids. With three they took 3 to 7 in 763 runs.
The next chain takes the groups over unchanged. The longest call of that load then took 4.2 s, beside transactions of 1.6 s.

**Tests.** `ChainedCallTest.callsOfAStarvedNodeShareALockRequest`, and `ChainTest`.

**Cost.** Where a round takes more than 7 ms, a chain with enough waiting calls holds its row for four rounds.
