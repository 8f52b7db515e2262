# A literal with an introducer gave its column a hexadecimal name

**Found by** an independent test of the fix for binary values.

**Symptom.** Under `SET CHARACTER SET latin1`, `CREATE TABLE ... AS SELECT _latin1'é'` named its column `_LATIN1 X'e9'`.

**Cause.** `ClientText` rewrites such a string to keep its bytes, and the label was taken from the rewritten text.

**Fix.** The rewritten literal has the comment `/*text*/`, by which the label restores the string. A view's stored text keeps that comment.

**Tests.** `QueryComparisonTest.literalWithAnIntroducerNamesItsColumn`.

**Cost.** `SHOW CREATE VIEW` shows the comment.
