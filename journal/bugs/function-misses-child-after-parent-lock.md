# A function misses the child that its parent lock has waited for

**Found by** an independent test (`function_misses_child_after_parent_lock`), also in 0.4.0. A function locked an event, waited for a buyer's commit, and counted no ticket. The client then deleted the event, and the cascade the ticket.

**Cause.** All reads of a trigger or function precede their statement's lock request. They were repeated only if a locked row had changed, and the writer of a child does not change its parent.

**Fix.** A statement that takes any lock also validates the uncertified reads of its programs after the grant (`PendingLocks.programReads`). At `REPEATABLE READ` that applies only to the statement with the transaction's first plain read, as in InnoDB.

**Cost.** Such a statement is executed again, at most twice and with its locks held, if what its programs have read changes meanwhile.

**Test.** `TriggerParentReadTest.programSeesTheChildThatItsParentLockHasWaitedFor` failed before.
