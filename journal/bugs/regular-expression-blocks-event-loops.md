# A regular expression blocked an event loop

**Found by** an independent test, `regular_expression_blocks_event_loops`.

**Symptom.** `'' REGEXP '((((){1000}){1000}){1000}){1000}'` never ended, and ignored `KILL`.

**Cause.** The limit counted only the characters that the matcher read, and no match reported work to its statement. Empty groups, anchors and back references repeat and branch without a read.

**Fix.** `PatternProbes` inserts an empty lookahead wherever that can happen. It makes the matcher call `length()`, which counts like a read. Both are reported to the statement. `REGEXP_REPLACE` charges the expansion of `$0` before it appends that.

**Test.** `PatternProbesTest`, which also compares the matches of 20,000 random patterns with and without probes.

**Cost.** A pattern is compiled twice. A repeated group that starts with an optional part needs one more stack frame for each repetition, so it reaches error 3699 somewhat earlier. Not measured.
