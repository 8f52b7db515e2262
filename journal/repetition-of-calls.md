# Repetition of calls

## Problem

An independent test found nine bugs in calls of procedures, three of which lost data and two of which sold a seat twice. Seven had one cause. A segment merges statements, and
what repeated it after a failure had grown case by case: for three error codes, from a position after the arguments, with a guess at the failed statement.

## Options

| Option | Result |
|---|---|
| Never merge in an open transaction | Simplest, and each error has its statement. But only the node of a call with several statements can replay it, so every `BEGIN; CALL` would get 1213 from a move. Not built. |
| Find the failed statement from the keyspace of the lock | Two statements can share a table, and the variables at that statement are gone. Not built. |
| Replay a call as one unit, and compare only its output | It would let such calls move, but needs another exported record, and a replay that turns live in the middle of a call. Not built. |
| **Undo a failed segment as a statement, whatever the error, and repeat it stepwise** | Chosen. |

## Decision

- The first guess was that a deadlock has lost the transaction before the failed statement can be found. But the lock table only refuses the victim's request, and leaves it its locks.
  The stepwise repetition closes the same cycle again, in the right statement, or shows that only the merged request had one.
- A failed replay does lose the transaction. So if a handler may take 1213, the stepwise repetition precedes the replay. Otherwise the replay comes first, and the transaction stays movable.
- That order alone would give 1213 where the merged call had succeeded, because a replay of steps compares local variables. A running call therefore continues from the first step that differs,
  if it has sent nothing since. The same rule repeats a procedure's own transaction after a conflict of its `COMMIT`.
- A step holds only the call stack. The session's state comes from the rollback or the replay, and the first step is the client's request.

## Cost

A call that does not fail takes the same rounds as before; `StatementRoundsTest` and `ChainedCallTest` count them. A failed segment is executed twice. The rest of its call then takes a client's rounds,
and its transaction cannot move. That now also follows errors other than those of locks, a conflict beside a handler for 1213, and a query of over 1,000 rows beside a write.

## Check

`CallFaultTest` forces six errors, a cache miss and conflicts at each statement of generated procedures. It compares a merged and a statement-by-statement form with MySQL, where that statement signals the error.
All 12 default seeds failed before the change, six first at a deadlock and six at error 1114. Afterwards 224 seeds agreed. `CallMoveTest` pauses the node at each statement of the same procedures.
