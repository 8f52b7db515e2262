# A large insert does not exclude (narrowed)

**Found by** the fix of [later writes](later-writes-do-not-exclude.md), which left it open.

**Symptom.** Two transactions on different nodes both inserted one key among more than 1,000. One got 1213 later.

**Cause.** Such a statement sent no lock request.

**Fix.** From cluster version 4 it locks the inserts that fit in one request, unique keys first: 10,000 or 4 MiB. The table omits them if they would fill over half of it,
so that simultaneous imports do not come to lock whole indexes.

**Second fix.** Further requests lock the other unique keys, until the table is half full.

**Remains.** The keys beyond that. Exact locks for any number of keys need unbounded heap on every node, and ranges [deadlock unrelated imports](batched-inserts-lock-whole-table.md).

**Test.** `UncommittedInsertTest.largeInsertExcludesOnAnotherNode` and `insertLocksTheKeysBeyondItsFirstRequest`. `LockKnownIssuesTest` shows the rest.

**Cost.** A round through the log for each 10,000 keys, which every node holds until the transaction ends. One statement can now half fill the table,
as an import in several statements could. Speed was not measured.

**Class.** An error, since certification fails one of the two transactions and no committed answer is wrong.
