# A blip outlasts the log of a small volume (open)

**Found by** the author of [the incremental recovery record](bug-flush-of-long-keys-stops-full-node.md), and traced by an independent test of it.

**Symptom.** A member answered 1047 after a pause of 7 s, during deletions on full volumes of 450 MiB. It repeats on empty ones if the others commit 100 MB during the pause,
also before that change and in release 0.2.0. On volumes of 4 GiB it did not.

**Cause.** The log discards flushed entries beyond `log_retention`, even if a member of the view lacks them. That member leaves the primary component for a full copy.

**Open.** No fix was tried. The log could keep such entries within a third of the free space, as it does for the archive. That would not suffice on a full volume.

**Test.** `LogRetentionKnownIssuesTest`, an expected failure.
