# Further functions amplified long arguments

**Found by** a run of every function of the registry on amplifying arguments, and by reading the code.

**Symptom.** `IS_IPV4` of 200,000 combining marks took 180 s without a check. `DATE_FORMAT`, `JSON_QUOTE`, `JSON_PRETTY` and the collation key of U+337F allocated many times what was charged for their argument.

**Cause.** A word boundary in a pattern scans back over all combining marks. The others were charged only after they had built their result, and a collation key not at all.

**Fix.** A text of more than 255 characters is no address. The functions charge their longest result first. A key that outgrows three bytes for each character reserves memory while it is built.

**Test.** `ExpressionCostTest`, and `StatementCostTest.expandingCollationKeysAreCharged`.

**Cost.** Not measured.
