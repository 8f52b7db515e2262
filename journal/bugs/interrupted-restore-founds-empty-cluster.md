# After an interrupted restore, the node founded an empty cluster

**Found by** reading, in an independent test of the operator's tools; a second one showed it by killing `backup restore`.

**Cause:** until the copied store was renamed, the directory looked empty, and the new configuration's founding permit was valid.

**Fix:** a restore first writes the file `restoring`, and removes it last. With it, `node start` and `node recover` refuse, and another restore starts over. Plain and point-in-time restores now share that code, and both leave
an empty directory after an error.

**Test:** `DamagedRecoveryTest.interruptedRestoreKeepsTheNodeFromStartingAndCanBeRepeated`. It blocks the restore on the backup's manifest, so without the fixes it fails for lack of that file; the script showed the bug itself. **Cost:** none known.
