# An upgrade changed generated text

**Found by** an independent test of DDL. No release has it.

**Symptom.** Release 0.2.0 stored `0065` in a unique `VARCHAR AS (code)` over a `ZEROFILL` column. After the upgrade, a second row with that code was accepted, and an
update of another column removed the zeros. `BIT` columns and virtual columns did the same.

**Cause.** [The fix of copied numbers](bit-or-zerofill-copy-stores-other-text.md) also changed the result of existing definitions.

**Fix.** That fix is undone for generated columns. No format changes.

That left `generated_text_keeps_display_format`: MySQL stores `65`. [A version in each column's definition](upgrade-changes-generated-time.md) has fixed it.

**Tests.** `GeneratedTextTest`.

**Cost.** Those columns keep release 0.2.0's text instead of MySQL's. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
