# A schema change's batch blocked and deadlocked writers

Found by an independent test of the core. While one open transaction had updated one row, `ADD UNIQUE` or a table copy made
writers of other rows wait until 1205, and gave the transaction 1213 at its next row.

## Cause

A batch claims the unique keys that it inserts. If one was held, it queued for all of them in turn, and kept those before the
awaited one.

## Fix

A batch of several rows takes its locks with a request that never queues, and fails if one is refused. The existing reaction to
conflicts then shrinks it, so the change advances to the locked row, and only a batch of that single row waits. A timeout of zero
on the queueing request would not do: the batch would still be in the queue for one round, in which a client can close a cycle.

## Tests

`PendingChangeTest.batchThatMeetsALockedRowDoesNotHoldTheOthers`.

## Cost

Each locked row that a batch meets costs some repeated, smaller batches. Speed was not measured.
