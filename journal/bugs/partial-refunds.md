# Three refunds were reported as visible in only part of their rows

**Found by** the on-sale's own verification, after an overloaded run whose clients had given up with commits in flight. The data was not kept.

**Cause:** the verifier read each table in its own transaction, so a commit between two reads looked partial. `OnSaleVerificationTest.commitBetweenTheReadsOfAVerificationIsNotReportedAsPartial` forces such a commit, and got the same
kind of finding. That shows that the verifier could report this on correct data. It cannot show what happened in that run. Two independent history checks, of 13,220 refunds and 20,976 transfers under faults, found no partial commit.

**Fix:** the verifier reads one snapshot of each node. **Cost:** none for the server.
