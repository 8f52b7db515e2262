# A large commit could wait for as long as other writes saturated the store

**Found by** an independent review, as a lead (`large_commit_starves_under_drains`). A test of the store showed it; no cluster run has.

**Cause.** The origin sends a staged writeset's trailer once it has prepared the write, and a preparation started only while no buffer was being drained. If each flush precedes the end of the previous drain, that is never so.

**Fix.** A preparation that three consecutive flushes have passed starts anyway. A timeout was rejected: it would also end the wait for one long drain, which does make room.

**Test.** `BufferedStoreTest.preparationStartsAlthoughEachFlushPrecedesTheEndOfTheLastDrain`.

**Cost.** The apply thread may then wait for a drain before it applies that writeset, as on a member that has not prepared it.
