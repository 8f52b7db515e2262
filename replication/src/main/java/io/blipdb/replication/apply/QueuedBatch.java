package io.blipdb.replication.apply;

import io.blipdb.group.Delivery;
import io.blipdb.group.DeliveryBatch;
import io.blipdb.replication.certification.Writeset;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A delivered batch that waits for the apply thread. Another thread may decode its writesets meanwhile. */
final class QueuedBatch {
    /** A larger message may be fragmented, and its decoding would delay the writes to the store. */
    private static final int MAX_DECODED_BYTES = 16 << 10;

    private final DeliveryBatch batch;
    private final long deliveryNanos;

    /** By the index of the delivery. */
    private final AtomicReferenceArray<@Nullable Writeset> writesets;

    /** The apply thread has decoded the deliveries before this index. */
    private volatile int takenCount;

    QueuedBatch(DeliveryBatch batch, long deliveryNanos) {
        this.batch = batch;
        this.deliveryNanos = deliveryNanos;
        this.writesets = new AtomicReferenceArray<>(batch.deliveries().size());
    }

    DeliveryBatch getBatch() {
        return batch;
    }

    long getDeliveryNanos() {
        return deliveryNanos;
    }

    /** Works backward until it meets the apply thread, which therefore never waits for it. */
    void decodeAhead() {
        List<Delivery> deliveries = batch.deliveries();
        for (int index = deliveries.size() - 1; index >= takenCount; index--) {
            if (deliveries.get(index) instanceof Delivery.Message message
                    && message.sizeBytes() <= MAX_DECODED_BYTES
                    && Writeset.isWriteset(message.payload())) {
                writesets.setRelease(index, Writeset.decode(message.payload()));
            }
        }
    }

    void markTaken(int endIndex) {
        takenCount = endIndex;
    }

    @Nullable
    Writeset findDecodedWriteset(int index) {
        return writesets.getAcquire(index);
    }
}
