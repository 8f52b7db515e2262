# The translation of an invalid pattern ignored the time limit

**Found by** an independent test, as a lead (`pattern_translation_ignores_time_limit`). `REGEXP REPEAT('\\p{', 21000)` took 7.8 s under a limit of 1 s. So did `\x{` and `(?#`.

**Cause.** Each unclosed token reads the rest of the pattern, and those reads were not counted.

**Fix.** The translation reads the pattern through the counter that bounds a search, so it can be interrupted, and ends with 3699. A pattern with few unclosed tokens gets its syntax error as before.

**Test.** `ExpressionLimitTest.excessiveOrUnsupportedWorkIsRefused`.
