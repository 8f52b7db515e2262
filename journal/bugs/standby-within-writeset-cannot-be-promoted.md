# A standby whose store is ahead of its log cannot be promoted

**Found by** an independent test (`standby_within_writeset_cannot_be_promoted`). After a full copy during a large writeset, `standby promote` succeeded, and the node then exited with the advice to empty the only copy.

**Cause.** Such a store resumes before the writeset's first fragment, so its log can end before its last commit. A forced recovery pads the log; a promotion refused it.

**Fix.** A sole standby pads its log too. Among several, padding would give two logs different entries at one position, so the command refuses before it changes the file, and says when to promote the others or this one alone.

The padding had a flaw of its own, found by reading: if the log still began at seqno 1, a joiner would replay the padding in place of the store's last commits. The log now restarts at the resume point, which forces a full copy.

**Test.** `ReplicaLoaderTest`.
