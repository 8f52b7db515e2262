# A dump changed CR LF to LF in definitions

**Found by** an independent test of the operator's tools.

**Symptom.** After `mysqldump | mysql`, generated columns, defaults, checks and views with `'\r\n'` had `'\n'`, and rows of such an ENUM member were empty.

**Cause.** `SHOW CREATE` had the raw characters, which the `mysql` client converts.

**Fix.** It escapes NUL, LF and CR in every string literal. The stored text is unchanged, so existing definitions are covered.

**Test.** `DumpComparisonTest`.

**Cost.** None.
