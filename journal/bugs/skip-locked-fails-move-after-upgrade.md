# A SKIP LOCKED read failed a move after an upgrade

**Found by** the author of [an earlier fix](second-skip-locked-read-fails-move.md), which caused it. An independent test reproduced it on real processes.

**Symptom.** Six routed workers locked jobs at cluster version 3, and moved at version 4. Each `COMMIT` got 1213.

**Cause.** A record without locked rows meant that the statement had locked none, so its replay skipped every row.

**Fix.** A read without rows records an empty list. Without any list, the replay chooses among the rows of the whole transaction, as at version 3.

**Test.** `LockedRowsTest`.

**Cost.** One more input in the record of a read without rows.
