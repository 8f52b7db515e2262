# The copy sets the position of another server's log

**Found by** an independent test, as a lead without a script.

**Symptom.** With `--source` naming one Galera node and the follower another, the copy set a position that meant other transactions there.

**Cause.** Nothing compared the two servers.

**Fix.** `SourceAddress` accepts the follower's source if it resolves to the address of `--source`, or is the name and port that the server reports, as behind a tunnel. Otherwise the copy is refused before it writes.

**Tests.** `MigrationExactnessTest.copyIsRefusedIfTheFollowerWouldSkipTransactions`.
