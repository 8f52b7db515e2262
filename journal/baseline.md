# Baseline

The tag `baseline` is commit `6a6b2ff`: the last one before the first change made for the on-sale's speed. It runs the
demo and the stock clients. The whole test suite was not run at exactly this commit: it ran two commits earlier, at
`a949a25`, with one failure (a limit on UNION branches) that the next commit fixed.

`./blipdb compare --systems blipdb --workloads onsale --connections 384 --rounds 1 --duration 20`, on an otherwise idle
32-vCPU AMD EPYC (family 25) VM: five nodes with 5 cores each, 7 cores for the client, closed loop.

| Run | Write transactions/s (6.7 reads each) | Write p99 | Server CPU per transaction, all nodes |
|---|--:|--:|--:|
| 1 | 15,024 | 119 ms | 1,441 µs |
| 2 | 16,081 | 110 ms | 1,385 µs |
| 3 | 16,291 | 109 ms | 1,361 µs |

A node's CPU shortly before that commit: RocksDB reads 20%, client sockets 17%, SQL 17%, apply 17% (memtable inserts 12%), the
group thread 16%, the log 5%. No single item dominated, so storage, the request path and the group layer were
optimized side by side.
