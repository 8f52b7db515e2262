# The deletion of a parent deadlocked with the insert of a child

**Found by** the [history check of release 0.4.0](../independent-check.md#the-history-check-of-release-040): 25 of 8,906 transactions that inserted a child or deleted its parent got 1213 for a lock cycle,
although each had one such statement. An [earlier test](../independent-test-of-histories.md) had seen it 19 times, without a cause.

**Cause.** A request locks in key order, and a key starts with its keyspace id. An insert takes its reference lock on the parent first. The two orders agree only while the parent's table has the lower id.
A table copy gives it a higher one, and so does a dump that creates the child first. The deletion then held the children's range and waited for the parent, whose reference lock a waiter for that range held.

**Fix.** `ForeignKeyOrder` moves a request's locks on a parent before those on its children, as InnoDB takes them. A request whose parents have the lower ids is unchanged.

**Rejected.** One order of all keyspaces by their depth in the foreign keys would also cover a third, unrelated table of a locking join. It needs the whole catalog for each request, and changes the order in every schema.

**Test.** Five of the eight cases of `ParentLockOrderTest` failed before.
