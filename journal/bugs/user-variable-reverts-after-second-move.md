# A user variable reverted at the second move

**Found by** an independent test of the router.

**Symptom.** A move replayed `SELECT ... INTO @price` with a newer value, which the client then read. After another move the variable had its first value again.

**Cause.** After a replay the node assumed that the router held its current settings, but the router held those of the original execution.

**Fix.** `SessionExporter.markResumed` encodes the settings after a replay. If they differ, the next response or commit outcome carries them, and a later transaction starts from them.

**Test.** `SessionMoveFaultTest.variableKeepsItsReplayedValueAtTheNextMove`.

**Cost.** One encoding of the settings for each move with a replay; not measured.
