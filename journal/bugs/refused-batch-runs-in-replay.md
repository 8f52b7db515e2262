# A replay executed a batch that had been refused

**Found by** an independent test of the replay of batches, whose change had caused it.

**Symptom.** A client without multiple statements sent two in a transaction and got 1064. A conflict that changed no result then gave 1213.

**Cause.** The replay skipped the check of the option, but refused statements are recorded too.

**Fix.** The refusal is recorded like a transient error, and the replay repeats it. The record's format is unchanged.

**Test.** `TransactionReplayTest.refusedBatchIsRefusedInTheReplay`.

**Cost.** Not measured.
