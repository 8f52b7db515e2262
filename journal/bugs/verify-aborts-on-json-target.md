# Verify aborts at a column that is JSON only on the cluster

**Found by** an independent test (`verify_aborts_on_json_target`).

**Symptom.** `migrate verify` ended with a driver's message that named no table.

**Cause.** It selected the columns of both servers by the source's types.

**Fix.** Each server's selection follows its own type. An error names its table.

**Tests.** `MigrationExactnessTest.verifyComparesColumnsWhoseTypesDiffer`.
