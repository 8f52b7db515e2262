package io.blipdb.group;

/** Receives the result of {@link Group#requestBarrier}. Exactly one method is called. */
public interface BarrierCallback {
    /** A snapshot is current once the batches through {@code seqno} are applied. They may not be delivered yet. */
    void onBarrier(long seqno);

    /** The member is outside the primary component. */
    void onNonPrimary();
}
