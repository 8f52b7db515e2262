# One exception ended a periodic task for good

**Found by** an independent review. No run has shown it.

**Symptom.** After one failure in a channel's tick, the locks of a dead router would have stayed. Timeouts of connections and the view lease could stop alike.

**Cause.** `scheduleWithFixedDelay` cancels a task that throws, and nobody read its future.

**Fix.** `PeriodicTasks` logs the failure and continues. The four tasks in modules below it handle their own failures.

**Test.** `PeriodicTasksTest`, and `ArchitectureTest.periodicTasksOutlastTheirFailures` for new callers.
