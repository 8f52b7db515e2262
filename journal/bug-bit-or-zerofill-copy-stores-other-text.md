# A BIT or ZEROFILL column is copied to text differently

**Found by** an independent test of clients. **Open**; no fix was tried.

**Symptom.** `UPDATE` and `INSERT ... SELECT` store the value 1 in a VARCHAR as the byte 0x01 or as `0001`. MySQL 8.4 stores `1`. `ALTER TABLE ... MODIFY` agrees with MySQL for both types.

**Cause.** Not traced. The stored text is the one that the column displays.

**Test.** `SqlKnownIssuesTest.numberThatIsCopiedToATextColumnIsStoredAsItsDigits`.
