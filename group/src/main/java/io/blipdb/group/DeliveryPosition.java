package io.blipdb.group;

/**
 * A point at which delivery can resume. The consumer stores it atomically with the effects of the batches through
 * {@code seqno}, so it also travels with every full copy and backup.
 *
 * @param groupState the view and deduplication state; opaque, and a few hundred bytes long
 */
public record DeliveryPosition(long seqno, byte[] groupState) {
    /** The position of an empty store. */
    public static final DeliveryPosition INITIAL = new DeliveryPosition(0, new byte[0]);
}
