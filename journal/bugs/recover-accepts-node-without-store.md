# `node recover` accepted a survivor without a usable store

**Found by** an independent test of the operator's tools. The survivor with the longest log had a damaged table file and a trimmed log. The command exited with 0 and said to empty the other survivors; the cluster never served.

**Cause:** it opened only the log. The damaged store was then quarantined, and the empty one could not be completed from a log that no longer started at seqno 1.

**Fix:** both the dry run and the real one verify every block of the store, and the log from the store's position on, and refuse a gap. They do so without opening either for writing.

**Same mistake elsewhere**, all leads of that test:
- The dry run deleted the segments of a log without readable manifests, and said "Nothing was changed".
- It printed an epoch's number without its owner, so two survivors with different histories could look equal. It now prints the whole epoch. This has no test of its own.
- A store ahead of its log, as after a full copy, now counts with its own position.

**Test:** `DamagedRecoveryTest`. **Cost:** each run reads the whole store. Epochs printed by this release cannot be compared with those of earlier ones.
