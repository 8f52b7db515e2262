# A function or trigger drops its invoker's parent locks

**Found by** an independent test (`function_call_drops_parent_lock`). `FOR UPDATE` of an event whose id a function returned did not wait for a buyer's uncommitted ticket. The client counted none and deleted the event, and the cascade deleted the ticket.

**Cause.** Each statement of a program put its own foreign keys into the lock policy, and nothing restored those of its invoker. Without any, later exclusive reads took no parent lock.

**Fix.** After such a statement the policy has the foreign keys of both, since their locks share one request and one validation.

**Test.** `TriggerParentReadTest.parentLockAfterAProgramWaitsForTheWriterOfAChild` failed before.
