# The router answers BEGIN

## Problem

At 18,000 transactions a second on five machines a write took 85 ms. Three rounds of the log explain about half of that. The rest is 6.5 round trips between router and node, which a new gauge
put at 6 to 9 ms each at 24,000 a second, and 15 to 20 ms at saturation, over a network of 2 ms. The first of them carries `BEGIN`, whose answer is nearly always the same.

## Design

Only the chosen option was built.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows that `BEGIN` will succeed | The node sets a flag in each response after which the session is idle in autocommit mode | A response that the router has learned: any change of the opaque state would have to discard it, and some drivers prepare a statement for each query. |
| When the node learns of it | At once, in a frame that gets no response | With the next request: `wait_timeout` and a graceful stop would see an idle session. |
| Its place in the protocol | It is a part of the next request, so a move repeats both, and a recovered commit covers both | A request of its own: two would be in flight, and an outcome would have to carry the progress of the first. |
| If it fails on the node | The node opens the transaction anyway | An error for the next statement: one that ran before it would commit by itself. |

`SET autocommit = 0` and its reversal cost JDBC applications two such round trips. They need a second flag, and were not built.

## Measurement

Five 8-core machines in a closed loop at 31,000 a second, switched on and off every 2 s for 148 s. With it, the write p50 is 4.1% lower (standard error 0.8) and the p99 6.3% (2.0). The rate is equal (0.1 ± 0.8%),
since the node still executes the statement. The guess had been 7%. An open loop was not measured.
