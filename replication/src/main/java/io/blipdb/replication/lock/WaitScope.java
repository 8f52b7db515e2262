package io.blipdb.replication.lock;

/** The edges of the wait-for graph that a {@link WaitClosure} follows. Each scope includes the earlier ones. */
enum WaitScope {
    /** The waits that {@link QueuedRequest#passesWaiters} does not remove. */
    UNAVOIDABLE,
    /** All waits for granted locks. */
    GRANTED,
    /** The waits behind other requests too. */
    ALL;

    /** Like {@link QueuedRequest#waitsForGrant}, for a conflicting lock on {@code key} in {@code state}. */
    boolean includesWait(QueuedRequest request, GrantState state, byte[] key) {
        return state.precedes(this == UNAVOIDABLE ? GrantState.PASSABLE : request.getFirstPassedState())
                || !request.upgradesKey(key);
    }
}
