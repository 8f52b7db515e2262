# A stored program reserved only its last counter

**Found by** reading how deltas are reserved, before any release had stored programs.

**Symptom.** In a transaction, a call decremented two hot counters. Another buyer was then also told that it had the last unit of the first, and one of the two failed at its commit.

**Cause.** A statement keeps one pending reservation, since an `UPDATE` has one delta. The second delta replaced the reservation of the first.

**Fix.** A later delta of the same statement that would need a reservation locks its row instead. Autocommitted calls need none unless others have reserved, so they keep all their deltas.

**Rejected.** A list of reservations: each can wait for other buyers while the statement holds the earlier ones, which adds deadlocks that row locks report more simply.

**Test.** `ProgramDeltaTest`. The history check's `GUARDED_COUNTER` now also sells through calls.
