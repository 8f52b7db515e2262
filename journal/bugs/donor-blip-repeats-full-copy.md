# A donor's blip starts a second full copy

**Found by** an independent test of recovery. A joiner was catching up from the log that its donor had pinned. The donor paused for 1.8 s, and the joiner took another full copy.

**Cause.** `CatchUp` declared the next entry lost when no *heard* peer had held it for a second.

**Fix.** A silent peer whose last status held the entry counts until `eviction_timeout`, which is what separates a blip from a failure.

**Test.** `CatchUpTest.blipOfTheOnlyPeerThatRetainsTheNextEntryCausesNoFullCopy` failed before.

**Cost.** If that peer has died, the full copy starts after 11 s instead of 1 s. A donor's restart still drops its pin.
