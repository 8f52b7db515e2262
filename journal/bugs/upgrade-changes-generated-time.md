# An upgrade changes a generated time

**Found by** an independent test of [the same fix for text](upgrade-changes-generated-text.md).

**Symptom.** Release 0.2.0 computes `00:00:01` for a unique `TIME AS (code)` over the `BIT` value 49, and this release `00:00:49`. After the upgrade, a second row with that code is
accepted, and an update of another column changes the time. Stored and virtual columns both do so.

**Cause.** [The conversion of a BIT by its number](alter-table-leads.md) also applies to existing definitions.

**Elsewhere.** 6,840 generated values, over 19 operand types, 15 column types and 35 expressions, were compared on real nodes of release 0.2.0 and 994e8c46.
Seven differed: three of this conversion, and four that [compare JSON text with a column](json-text-compares-case-sensitively.md).

**Fix.** A generated column's record says whether its values were first computed at cluster version 4. Without that mark it keeps both rules of release 0.2.0, also
while that release still writes the table, and through every `ALTER TABLE` that keeps its values. A marked column gets MySQL's results, which also fixes
[`generated_text_keeps_display_format`](upgrade-changes-generated-text.md). Recomputing old columns was rejected: an upgrade must not change a stored value.

**Tests.** `GeneratedTextTest`. It asserted the old format for every column, and now asserts it for columns of version 3.

**Cost.** One optional field in the catalog. Queries do not use an unmarked functional index that has JSON text and a second column reference, until it is created again.
