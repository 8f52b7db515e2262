# A UNION with a TEXT formats some numbers unlike MySQL (open)

**Found by** an independent test of [the fix of display formats](bug-union-with-large-object-drops-display-format.md).

**Symptom.** A `DECIMAL(5,2) ZEROFILL` column gives `1.50` instead of `001.50`. `COALESCE` of a `BIT` gives `A` instead of `65`, and of a `DOUBLE(7,2) ZEROFILL` `2.50` instead of `2.5`.

**Cause.** `SetRelation.convertValue` converts a DECIMAL before it considers the display format, and keeps that format for computed values of other types. MySQL keeps it only for columns.

**Open.** No fix was tried. The DECIMAL case came with [the fix of quotients](bug-union-rounds-quotient-text.md), which stays because its bug needed no `ZEROFILL`.

**Test.** Two expected failures in `SqlKnownIssuesTest`.
