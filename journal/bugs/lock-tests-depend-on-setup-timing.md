# Two lock tests depend on how long their setup took

**Found by** running the packages `interleaving` and `routing` with random seeds, after [CI had failed once](simulation-outruns-id-reservations.md). Schema changes run on real threads, so a busy machine shifts a test's timing as another seed does.

| Test | Failures with random seeds | Cause | Change |
|---|--:|---|---|
| `UncommittedInsertTest.readCommittedLocksOnlyACommittedRowAfterItsWait` | 45 of 400 | A speculative statement searched the lock table only before its barrier. | It searches again afterwards. The test is unchanged. |
| `ParentDeletionDuringChangeTest.insertThatTwoChangesHaveRestartedSeesTheDeletion` | 9 of 72 | Its second waiter could start before its node had applied the change, which then restarted both waiters. No promise orders those. | The test runs one log round after each change, and passed 120 of 120. Its assertions are unchanged. |
