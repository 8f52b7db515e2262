# A distant standby falls behind for good after a change of its source

**Found by** `scripts/measure-replicas standby`.

**Symptom.** At a round trip of 80 ms the standby received 6.7 MB/s, and its lag grew without limit.

**Cause.** A report acknowledged a new feed's first frames early, because the previous source had delivered the same entries. The feed took that for the link's delay, and all later ones for a queue.

**Fix.** The delay comes from the echo of a digest. `LogFeedWindowTest` failed with 8.9 MB/s. See [the two further limits](../distant-standby.md).
