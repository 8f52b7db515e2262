# Waits for long keys filled the heap of every node

**Found by** an independent test (`awaited_long_keys_crash_all_nodes`). Lock waits for search values of 3 MB ended nodes that had no client.

**Cause.** `ContentionTracker` limited the number of its keys, but not their length. `UpdatePredictor` did the same, and `LockHistory` stored a locked key of any length.

**Fix.** The first two track a key by its first 256 bytes; they only choose between strategies. From cluster version 6 on, `LockHistory` records a key that is longer than any row's by its prefix.
Two such keys with the same 32 KiB then conflict in a validation beyond the conflict window.

**Test.** `longKeyIsTrackedByItsPrefix` in `ContentionTrackerTest`, and `LockHistoryTest`.
