# Overlapping range locks took quadratic heap and cubic time

**Found by** a design review. An independent stress test measured 17, 40, 120 and 263 s for successive thousands of `WHERE id <= i FOR UPDATE`, on an overloaded machine.

**Cause.** A range lock was copied into two queues at every bound inside it, so the table's limit on the number of locks did not limit its size. The apply thread
of every node did that work, and did it again after a restart.

**Fix.** Ranges are in an interval tree, once each, and awaited locks have an index of their own for releases and the deadlock search. The grants and their order
are unchanged, so this needs no cluster version: the test below has the hash of 180,000 random commands on the earlier structure.

**Also fixed.** Whether a large writeset takes its turn was decided without its reads, which every member receives too. That has no test.

**Remains.** A request still visits each lock that it overlaps.

**Tests.** `LockTableTest.overlappingRangesAreStoredOnce`: 1,000 nested ranges allocated 1.4 GB, and now less than 20 MiB. `eventsOfClusterVersionThreeNeverChange`.

**Cost.** Speed under the usual load was not measured.
