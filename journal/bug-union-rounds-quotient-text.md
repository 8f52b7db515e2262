# A UNION with text rounds a quotient

**Found by** an independent test of the fixes of queries. **Open**; no fix was tried.

**Symptom.** `SELECT id / 3 FROM seat UNION ALL SELECT 'x'` gives `'0.3333'`, where MySQL gives `'0.333333333'`.

**Cause.** Not traced. The text has the scale of the quotient's type, and MySQL's has all digits that it computed.

**Test.** `SqlKnownIssuesTest.quotientInAUnionWithTextKeepsItsDigits`.
