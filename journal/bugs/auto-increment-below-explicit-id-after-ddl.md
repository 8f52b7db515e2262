# After unrelated DDL, AUTO_INCREMENT generated below a committed explicit id

**Found by** an independent test of transactions against MySQL 8.4.

**Symptom.** Another node committed id 5000, and an unrelated table was created. An open transaction then generated 1001.

**Cause.** After any change of the catalog, which might have deleted the highest id, the transaction read that only in its own snapshot.

**Fix.** It takes the greater of both values.

**Test.** `MaximumTest.readIncludesLaterCommitsAfterAnUnrelatedCatalogChange`.

**Cost.** One more read in that case.
