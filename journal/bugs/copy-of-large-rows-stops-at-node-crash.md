# A copy of large rows stops at the crash of a node

**Found by** an independent test (`copy_of_large_rows_stops_at_node_crash`).

**Symptom.** Through a router, a copy of rows above 1 MiB ended when a node crashed.

**Cause.** A router closes a session whose node fails in a large request, a schema statement or a half-sent result. The copy repeated only errors 1213 and 1047.

**Fix.** `RetryingSession` repeats a request on a new connection. A batch has its own `COMMIT`, so an `INSERT` that loses its connection has committed nothing, and the router reports the outcome of the small `COMMIT`. A repeated `CREATE` first drops its object.

**Tests.** `MigrationExactnessTest.copyOutlastsTheLossOfEachConnectionButThatOfACommit`.
