# The locks of a closed routed session stay during a replay

**Found by** an independent test of [the release of such locks](ended-routed-transaction-keeps-locks.md), which caused it.

**Symptom.** A client with a slow statement in its transaction disconnected during a pause of its node of 1 s. Its row lock and named lock stayed for 8 to 29 s.

**Cause.** The node that takes the locks over replayed the whole transaction before it closed the session.

**Fix.** After the router's `CLOSE`, `SessionResumer` replays no further request. It imports the latest status, which identifies the row locks. The same case now takes 0.9 s.

**Test.** `OrphanedLockTest.disconnectDuringACutReleasesLocksWithoutAReplay`.

**Cost.** None is known. A request whose replay started before the disconnect still runs to its end.
