# A discarded isolation level still applied

**Found by** an independent test of clients.

**Symptom.** A `SERIALIZABLE` session sold a seat twice after `SET TRANSACTION ISOLATION LEVEL READ COMMITTED; COMMIT`. The access mode and savepoints also outlasted that `COMMIT`.

**Cause.** A commit did nothing before the first statement that touches data. `SET SESSION TRANSACTION` did not override `SET TRANSACTION`.
`COMMIT AND CHAIN` continued a transaction that an earlier statement had ended.

**Fix.** Such a commit discards the savepoints and, except for `BEGIN`, the characteristics. Assigning a session variable overrides the pending value.
The characteristics of an ended transaction last until the end of the statement.

**Test.** `TransactionComparisonTest`.

**Cost.** None.
