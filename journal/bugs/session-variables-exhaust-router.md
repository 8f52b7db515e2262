# Moves of large sessions exhausted a router's memory

**Found by** an independent test, `session_variables_exhaust_router`.

**Symptom.** With 120 sessions that each had a variable of 900 kB, a router stalled or exited.

**Cause.** Each move, probe and release of a closed session's locks copied the session's image to a channel's queue, whatever that held. The burst delayed pings, which caused more moves.

**Fix.** All three wait for a writable channel, and balancing skips one that is not.

**Test.** `RequestContainmentTest.movesOfLargeSessionsWaitForTheirChannel`.

**Cost.** Beyond 1 MiB for each channel, moves wait for the next tick of 5 ms.
