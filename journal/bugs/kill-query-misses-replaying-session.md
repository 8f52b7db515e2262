# KILL QUERY got 1094 during a long replay

**Found by** an independent test of [an earlier fix](kill-misses-moving-session.md).

**Symptom.** A pause of 0.5 s moved a session whose replay took more than 2 s. `KILL QUERY` got 1094, and the statement went on.

**Cause.** The next node had answered "not found" before the session arrived, and that answer stayed valid. The former node gave the last one 2 s after the departure.

**Fix.** A node whose outcome is pending says so, which withdraws its earlier answer. Release 0.2.0 ignores that message.

**Test.** `PeerSessionsTest`.

**Cost.** `KILL QUERY` waits for the end of the replay.
