# A crash closed a routed session whose commit had a large outcome

**Found by** an independent test (`large_outcome_closes_routed_writer`).

**Symptom.** A node's crash closed the connection during an `INSERT IGNORE` with 200 warnings, or the first execution of a prepared statement above 4 KB.

**Cause.** A writeset carries the session's state after the commit, and every node keeps the latest of each stream. Above 4 KiB the node pinned the session instead.

**Fix.** The request for that pin now includes the outcome. The router stores it until the request ends, and answers with a reference of 21 bytes, which the writeset carries. The round trip is the one that the pin took.
A router of release 0.4.0 ignores the outcome and pins, as does any router beyond 2 MiB for one request, or at its memory limit.

**Rejected.** Omitting the statement's text and the warnings: `SHOW WARNINGS` would differ after a move, and large variables would still pin. A higher limit: each node would hold that much for every stream of the cluster.

**Open.** The last `COMMIT` of a `CALL` that ran statement by statement still pins, because the program goes on after it, and its response is not yet known. No fix was tried.

**Tests.** `LargeOutcomeTest`, in which the call is expected to fail.
