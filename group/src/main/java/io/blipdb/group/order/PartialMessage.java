package io.blipdb.group.order;

import com.google.common.base.Suppliers;
import io.blipdb.group.Delivery;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.ResumePoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A message of which some fragments are delivered. */
final class PartialMessage {
    private final ResumePoint start;
    private final List<byte[]> fragments = new ArrayList<>();
    private Delivery.@Nullable Message preview;
    private volatile boolean isAbandoned;

    PartialMessage(ResumePoint start) {
        this.start = start;
    }

    /** Returns the point from which a replay would see all fragments. */
    ResumePoint getStart() {
        return start;
    }

    boolean isPreviewed() {
        return preview != null;
    }

    void abandon() {
        isAbandoned = true;
    }

    /** Returns what {@code fragment} completes, if anything. {@code broadcast} is known only at the origin. */
    @Nullable
    Delivery addFragment(long seqno, byte[] fragment, Outbox.@Nullable Broadcast broadcast) {
        int originId = Payloads.getOriginId(fragment);
        Object context = broadcast == null ? null : broadcast.context();
        if (preview != null) {
            var trailer = new Delivery.Trailer(preview.seqno(), Payloads.assembleMessage(List.of(fragment)));
            return new Delivery.Message(
                    seqno, originId, preview.sizeBytes(), preview.payloadSupplier(), context, trailer);
        }
        fragments.add(fragment);
        if (!Payloads.isLastFragment(fragment) && !Payloads.isEndOfPreview(fragment)) {
            return null;
        }
        int sizeBytes = fragments.stream().mapToInt(Payloads::getDataSizeBytes).sum();
        var message = new Delivery.Message(seqno, originId, sizeBytes, takePayload(broadcast), context, null);
        if (Payloads.isLastFragment(fragment)) {
            return message;
        }
        preview = message;
        return new Delivery.Preview(message, () -> isAbandoned);
    }

    /** The origin still has the message, and an assembled copy of a large one would only fill its heap. */
    private Supplier<byte[]> takePayload(Outbox.@Nullable Broadcast broadcast) {
        List<byte[]> taken = List.copyOf(fragments);
        fragments.clear();
        return broadcast == null ? Suppliers.memoize(() -> Payloads.assembleMessage(taken)) : broadcast::payload;
    }
}
