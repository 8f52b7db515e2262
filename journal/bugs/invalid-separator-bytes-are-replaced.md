# Invalid bytes of a separator are replaced

**Found by** an independent test of the fixes of queries.

**Symptom.** `SET note = CONCAT_WS(CHAR(254), note, note)` stores U+FFFD, as in release 0.2.0. MySQL gives 3854. `LAG(note, 1, CHAR(254))` gives U+FFFD instead of the byte.

**Cause.** The [fix for other arguments](invalid-parameter-bytes-are-replaced.md) does not apply `Coercions.coerceResult` to these two.

**Fix.** It now does, also to the first argument of `LAG` and `LEAD`. [Earlier stored expressions](cast-pads-conditional-branch.md) keep their results.

**Tests.** `ConversionComparisonTest.binarySeparatorMustBeValidText`.

**Cost.** Like `IF`, `LAG` and `LEAD` give 3854 for invalid bytes, which MySQL returns. That is a [listed difference](../../docs/compatibility.md#character-sets-and-collations).
