# A UNION with a TEXT formats some numbers unlike MySQL

**Found by** an independent test of [the fix of display formats](union-with-large-object-drops-display-format.md).

**Symptom.** A `DECIMAL(5,2) ZEROFILL` column gives `1.50` instead of `001.50`. `COALESCE` of a `BIT` gives `A` instead of `65`, and of a `DOUBLE(7,2) ZEROFILL` `2.50` instead of `2.5`.

**Cause.** `SetRelation.convertValue` converts a DECIMAL before it considers the display format, and keeps that format for computed values of other types. MySQL keeps it only for columns.

The DECIMAL case came with [the fix of quotients](union-rounds-quotient-text.md).

**Fix.** Only a column keeps its display format, whatever its type. [What remains](bit-or-zerofill-copy-stores-other-text.md) is shared with `INSERT ... SELECT`.

**Tests.** `onlyAColumnKeepsItsDisplayFormatInAUnionWithALargeObject`, `zerofillDecimalInAUnionWithTextKeepsItsZeros` and `computedBitInAUnionWithTextGivesItsDigits` in `QueryComparisonTest`.

Cost: none known.
