# A call in an open transaction locked in key order

**Found by** reading what else a merged call does differently from its statements.

**Symptom.** After `BEGIN`, a procedure updated a seat and then its event. It held the event while it waited for the seat, so a transaction with the same order got 1213.
After a timeout for the seat, the event stayed locked although its statement never ran.

**Cause.** The [earlier fix](program-locks-in-key-order.md) lets a call yield and retry, which only one that contains its transaction can.

**Fix.** A segment with several locking statements in an open transaction requests its locks in the order of its accesses. It sets that order after its execution, so it keeps its delta.

**Cost.** Such calls that lock in opposite orders now deadlock each other, as on MySQL.

**Test.** `OpenTransactionCallTest`.
