# A routed holder's locks during a failover

## Problem

A check of external effects saw one double charge in 1,783. The holder's node was the sequencer and had been killed. Raising the timeout of a routed
holder from 150 to 400 ms only made that less likely. Reading the code showed three ways to lose such a lock although its router was alive:

| Cause | Change |
|---|---|
| The silence counted during the election. The revocation then waited for the new sequencer beside the router's fence, and the takeover needs a further round. | The timeout runs on a clock that advances only while entries are applied, by at most 25 ms a step. In an idle cluster the waiter's node sends empty commands to drive it. |
| A node that failed within 15 ms of a grant had sent its last heartbeat before that grant. This counted as lag, for which the timeout was still 150 ms. | A heartbeat shows lag only for a grant that was already overdue when it arrived. |
| A node that its router had left released the locks after 300 ms of wall time. | It uses the same clock. |

A fence or a takeover in the log restarts the 300 ms, up to 2 s in all. The lock table does not know which router a holder belongs to, so any move counts.

A direct holder keeps its 150 ms of wall time. Nothing can take over its locks, and counting during the election keeps the blip short.

## Measurements

Three nodes and a router on a busy 32-core machine. 32 workers lock one of 8 rows, record a charge, wait up to 5 or 40 ms, and update the row.
Every 3.5 s or so the sequencer is paused for 1 s, or each fourth time killed and restarted.

| Build | Faults | Charges | Double charges | Errors | Longest gap between commits of a row, by fault: median, worst |
|---|--:|--:|--:|--:|--:|
| 400 ms of wall time | 36 | 181,011 | 0 | 0 | 121, 163 ms |
| The log's clock | 48 | 246,613 | 0 | 0 | 106, 194 ms |

**This load does not tell the builds apart**, because its moves took under 200 ms. `RowLockTest` has the slow cases: an election of 2 s, a grant after the last heartbeat,
and a takeover behind another.
