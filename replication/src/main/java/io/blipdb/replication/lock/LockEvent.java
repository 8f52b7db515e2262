package io.blipdb.replication.lock;

import org.jspecify.annotations.Nullable;

/** What a change of the {@link LockTable} means for one transaction. */
sealed interface LockEvent {
    long transactionId();

    record Queued(long transactionId, Lock lock, boolean isInstant, boolean isSingleStatement) implements LockEvent {}

    /** Only a {@link LockCommand.TakeOver} is ever refused. */
    record Answered(long transactionId, long requestId, boolean isGranted) implements LockEvent {}

    /** Ends a {@link LockCommand.TryAcquire} that would have got more locks if the table had room. */
    record TableFull(long transactionId, long requestId) implements LockEvent {}

    /** Ends a {@link LockCommand.TryAcquire} at a free row under a table lock, for which {@code tableWait} waits. */
    record TableLocked(long transactionId, long requestId, Lock tableWait) implements LockEvent {}

    /** With {@code isAmongStatements}, all holders of the cycle are single statements. */
    record Deadlocked(long transactionId, long requestId, Lock lock, boolean isAmongStatements) implements LockEvent {}

    /** Another node has cancelled its wait. */
    record WaitRevoked(long transactionId) implements LockEvent {}

    /** Its request was ignored, because its session has left this node. */
    record Fenced(long transactionId, long requestId) implements LockEvent {}

    /** It has lost its locks, because of {@code awaitedLock} if that is known. */
    record LocksLost(long transactionId, @Nullable Lock awaitedLock) implements LockEvent {}
}
