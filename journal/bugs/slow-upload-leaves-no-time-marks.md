# A slow upload left a gap in the time marks

**Found by** an independent test, as a lead (`slow_upload_leaves_no_time_marks`). With uploads of 4 s the archive got one mark in 4 s, and `--until-time` refuses a time that is over 1 s after the last mark if commits followed that.

**Cause.** One thread created the marks and uploaded them.

**Fix.** `TimeSampler` adds a mark whenever the archiver has added none for 0.2 s, and the next upload includes them.

**Test.** `TimeArchiverTest`.

**Cost.** One more thread on an archiving node.
