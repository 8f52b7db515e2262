# The load generator opened too few connections

**Symptom.** `compare` reported the on-sale with 32 connections a node, but its rate and latencies fitted only 24.

**Cause.** Each load thread opened the connections of a node divided by the number of threads, rounded down. `compare` has a thread for each of the client's cores,
which are 12 on a machine of 32. So 32 became 24, 256 became 252 and 1,024 became 1,020, for every system alike. The sysbench and hot-event workloads do not use these threads.

**Fix.** The first threads open one connection more. Earlier on-sale figures of `compare` with "32 connections" on that machine are those of 24.

**Tests.** `LoadOptionsTest`.

**Cost.** None.
