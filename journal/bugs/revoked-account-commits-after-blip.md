# A statement sent after REVOKE had returned kept the privilege

**Found by** an independent test of access control.

**Symptom.** A transaction was open on a node that was cut off for 1.2 s. `REVOKE` or `DROP USER` returned on another node. The session's next `DELETE` succeeded and committed. Reads succeeded too.

**Cause.** Privileges come from the node's latest catalog, but only a transaction's first statement waited for a read barrier. Any lag had this effect; the cut only made it long.

| Option | Problem |
|---|---|
| Certify the account with the writeset | It does nothing for reads, and a transaction without writes must not get 1213. The `DELETE` still answers. A write from before the `REVOKE` would fail. |
| `REVOKE` waits until all members have applied it | It costs statements nothing, but one faulty node stalls it until the eviction, and a paused node that does not know of its eviction still answers |
| A barrier only if the last one is older than some interval | Correct only with a lease, and so dependent on clocks |
| A barrier before each statement (chosen) | One more round for each later statement |

Only the last was built.

**Fix.** A statement that keeps its transaction's snapshot first waits for a read barrier (`StatementExecution.needsAccountBarrier`), and so does a preparation. The snapshot does not move, and nothing more is certified.
`READ COMMITTED` had a barrier already, and a replay has one at its start. Statements without tables, `COMMIT` and `ROLLBACK` do not wait for one.

**Elsewhere.** `NEXTVAL` and `SETVAL` now check the account in the catalog of their own transaction. `KILL` takes a barrier, except for `KILL QUERY` of the same user on the same node.
Speculative writes and first locking statements already validate the catalog. Status and the process list must never wait, so they use the local accounts.

**Test.** `CurrentPrivilegesTest`.

**Cost.** A transaction on a node without a quorum now waits at its next read, and not only at its commit. Three nodes and the client on one 32-core machine, three alternating runs of each build:

| Workload | Before | After |
|---|---|---|
| On-sale, closed loop with 384 connections: write transactions a second | 9,169; 13,591; 15,538 | 8,978; 15,062; 14,525 |
| Its median write latency, ms | 15.3; 10.9; 9.4 | 21.2; 12.5; 13.0 |
| sysbench `oltp_read_write`, 96 threads: transactions a second | 3,147; 3,582; 4,588 | 1,536; 2,199; 2,382 |
| The same with one thread | 137; 201; 160 | 67; 81; 76 |

Transactions of many short statements lose 40 to 60% at a fixed number of connections. Between machines, each such statement adds a network round trip; that was not measured.
