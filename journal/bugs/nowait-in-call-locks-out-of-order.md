# A read that does not wait locked before the earlier statements of its call

Found by an independent test (`nowait_in_call_locks_out_of_order`). A procedure updated row 1, and then read row 2 with `NOWAIT` or `SKIP LOCKED`. While it waited for row 1 it held row 2,
so a transaction with the same order got 1213. If all clients had that `NOWAIT`, 301 of 452 transactions and calls got 3572 in release 0.4.0.

**Cause.** Such a read requests its lock during the segment, and the other locks are requested at its end.

**Fix.** In an open transaction, a segment that has locked ends before a statement with such a read, also in a function or trigger. A call that contains its transaction would become a real
transaction that way, and could get 1213, so it acquires the earlier locks in between (`EarlierLocks`). An implicit lock would not do: two nodes would both pass row 1, and meet at row 2. The load then had no error in 788.

**Test.** `OpenTransactionCallTest`.

**Cost.** One round for each such read that follows a new lock, during which that lock is held. Each round restarts the segment, so only its first 128 statements do that.
The statements within one function or trigger still count as one.

**Still seen under blips.** With pauses and cuts of up to 1 s, 7 of 221 transactions of that load got 3572, and none of 320 calls. That was not traced, and has no test.
A guess is that a silent node's call loses row 1 by revocation, and its request for row 2 follows.
