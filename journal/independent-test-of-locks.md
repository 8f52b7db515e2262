# Independent test of batches, the privilege lease and weak locks

Everything ran on the simulated cluster of three nodes, with direct sessions. The generators were throwaway code.

## Batches

A generator drew 2 to 4 of 37 statement forms, at each isolation level, and ran them one by one and as one request. The forms use user variables, `LAST_INSERT_ID`, `ROW_COUNT`, `FOUND_ROWS`, warnings, `RAND`, a trigger,
a stored function, `EXECUTE`, savepoints and foreign keys. It compared the last response, the session's state, the tables, and the answers to 42 `NOWAIT` probes from another node.
In 843 batches no response, state or row differed, and no lock was missing. 32 held a further lock. After the fixes, 4 of 530 did.

| Find | Outcome |
|---|---|
| A new deadlock. The dry run skips an insert with generated keys. If that waited for its parent, it held the locks of the statements behind it. | Fixed for any wrong prediction: a statement that needs a request releases the unused locks first. |
| A lock that no statement had used stayed if the transaction had read its row before, as an ORM does. | Fixed: a plain read is no use. |
| `INSERT IGNORE` locked an existing row exclusively, because the dry run took each lock for the transaction's first. | Fixed: it is shared, as without a batch. |
| On a full disk the refused request failed the first statement with 1114, although that held its locks. | Fixed: the batch goes on without the request. |
| After error 1452, a `NOWAIT` read of the absent parent's children fails until the transaction ends. | Left. These are the 4 remaining differences. |

A wrong guess: `TransactionTable.needsLock` alone does not tell whether a lock is used. An ignored duplicate keeps its lock with only a plain read, and the generator showed the missing locks at once.

`KILL QUERY` at 40 offsets into a batch, half of them with a stalled applier, interrupted 38. None left a lock or a write.
A session that had lost a named lock or a table lock in an eviction got 1047 for its batch, although the dry run discards errors (5 cases).

## Later statements without a barrier

A simulated node trusts its lease while it is primary, like one whose clock has missed a pause. In 19 cases a node was paused or cut off until its eviction, with and without a stalled applier. Another node then ran
`REVOKE`, `DROP USER`, `read_only`, `FLUSH TABLES WITH READ LOCK`, `LOCK TABLES` or `DROP TABLE`, and an open transaction inserted into a table without keys, before or after its node had noticed. No insert committed.

## Weak locks

Six sessions on three nodes inserted children with generated keys, undid them by savepoints, deleted and recreated parents, and deleted the rows that a locking read of a non-unique index had counted.
Nodes were paused and their appliers stalled at random. 37 seeds with 15,063 commits showed no orphan, no phantom, no missed child and no lost row.

## Not tried

Moves of routed sessions, pipelined requests, and real processes.

## The changed tests

| Change | Verdict |
|---|---|
| "Force no other index on a query that a forced conflict may replay" | The test was wrong: a replay compares the order of rows, and the schedule drew the index anew for it. The replacement was less strict, since no query in a transaction got a forced index. Now half of the tests force it on all such queries, which a replay repeats. No draw was added. |
| `CurrentPrivilegesTest` | As strict as the changed promise: it also asserts that the change waits for the lagging node. |
| `SessionMoveFaultTest` | Right. A plain read of a cut-off node no longer needs a quorum. |
| `ConcurrentWriteTest` | It counts weak and awaited requests together. `StatementRoundsTest` and `WeakLockTest` tell them apart. |
| `LockConflictKnownIssuesTest`, `UndoneInsertTest` | Stricter: three expected failures became ordinary tests. |
