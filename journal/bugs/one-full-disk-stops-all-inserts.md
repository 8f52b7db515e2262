# One full disk stops the inserts of all members

**Found in** the project's own records. Still open, and no change was attempted. When the store outgrows the smallest volume, every node answers 1114, although the others are a quorum with room.

**Why it stays.** Every member stores all data, so an accepted insert either fits on that member or ends it. Going on would let any client with `INSERT` remove a member for good, and with equal disks the rest would be full
moments later, with no redundancy left for the deletions. [The design](../disk-space.md) chose the error, which names the member and ends by itself. An operator who prefers the other outcome stops that member.

**Test.** `ResourceKnownIssuesTest.majorityWithFreeSpaceKeepsInserting` is expected to fail. `DiskSpaceTest` requires the present behavior in the same situation, so a fix has to replace it.
