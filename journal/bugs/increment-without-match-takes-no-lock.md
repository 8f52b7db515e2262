# An increment that matched no row neither locked nor waited

**Found by** an independent test of transactions against MySQL 8.4.

**Symptom.** `UPDATE ... SET n = n - 1 WHERE id = 1 AND n >= 1` passed another transaction's lock, missed acknowledged restocks, and reported no row.

**Cause.** The attempt to write a guarded delta answered from a plain snapshot read whenever the row was absent or failed its guard.

**Fix.** Those cases run as an ordinary `UPDATE`. Only the buyers of an exhausted hot counter still do not queue; their read is a
[current read](current-reads-use-old-snapshot.md).

**Tests.** `CurrentReadTest`: `firstIncrementLocksItsKeyWithoutAMatch`, `writeSeesACommitAfterItsSnapshot`.

**Cost.** A lock request or a barrier for such a statement in a transaction. Not measured.
