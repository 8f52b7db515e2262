package io.blipdb.group;

/** Receives the result of {@link Group#requestBarrier}. Exactly one of the abstract methods is called. */
public interface BarrierCallback {
    /**
     * Precedes {@link #onBarrier}, whose seqno covers every commit that was acknowledged before this call returns. A change of
     * membership repeats it.
     */
    default void onRoundStarting() {}

    /** Reports, for timers only, that a quorum has replied. A change of membership repeats it. */
    default void onQuorumReplied() {}

    /** A snapshot is current once the batches through {@code seqno} are applied. They may not be delivered yet. */
    void onBarrier(long seqno);

    /** The member is outside the primary component. */
    void onNonPrimary();
}
