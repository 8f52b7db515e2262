package io.blipdb.group.order;

import io.blipdb.group.format.Payloads;
import io.blipdb.group.order.Outbox.Broadcast;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The local messages that are not yet wholly in the send window, and the order of their fragments. Messages of one fragment
 * may pass a background message. At most one message is partly sent, because a receiver assembles one for each origin.
 */
final class WaitingMessages {
    private final Deque<Broadcast> foreground = new ArrayDeque<>();
    private final Deque<Broadcast> background = new ArrayDeque<>();
    private @Nullable Broadcast partialMessage;
    private int partialOffset;
    private long sizeBytes;

    /** While both queues wait they get equal shares: it is the background's turn unless this is negative. */
    private int backgroundCreditBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    List<Broadcast> listMessages() {
        return Stream.concat(background.stream(), foreground.stream()).toList();
    }

    @Nullable
    Broadcast getPartialMessage() {
        return partialMessage;
    }

    void addMessage(Broadcast message) {
        foreground.add(message);
        sizeBytes += message.payload().length;
    }

    /** Returns the message to which the next fragment belongs, or null if there is none that may be sent. */
    @Nullable
    Broadcast selectMessage(boolean admitsLargeFragment) {
        while (!foreground.isEmpty() && foreground.getFirst().isBackground()) {
            background.add(foreground.removeFirst());
        }
        Broadcast first = foreground.peekFirst();
        Broadcast firstInBackground = background.peekFirst();
        boolean isFirstReady = isReady(first, admitsLargeFragment);
        if (isReady(firstInBackground, admitsLargeFragment) && (!isFirstReady || backgroundCreditBytes >= 0)) {
            return firstInBackground;
        }
        return isFirstReady ? first : null;
    }

    @SuppressWarnings("ReferenceEquality")
    int getOffset(Broadcast message) {
        return message == partialMessage ? partialOffset : 0;
    }

    /** Records that {@code fragment} was created from the result of {@link #selectMessage}. */
    void removeFragment(Broadcast message, byte[] fragment) {
        int dataBytes = message.findTrailerAt(getOffset(message)) == null ? Payloads.getDataSizeBytes(fragment) : 0;
        sizeBytes -= dataBytes;
        backgroundCreditBytes = Math.clamp(
                backgroundCreditBytes + (message.isBackground() ? -dataBytes : dataBytes),
                -Payloads.MAX_FRAGMENT_DATA_BYTES,
                0);
        if (!Payloads.isLastFragment(fragment)) {
            partialOffset = getOffset(message) + dataBytes;
            partialMessage = message;
            return;
        }
        if (!Payloads.isFirstFragment(fragment)) {
            partialMessage = null;
        }
        (message.isBackground() ? background : foreground).removeFirst();
    }

    private boolean isReady(@Nullable Broadcast message, boolean admitsLargeFragment) {
        if (message == null) {
            return false;
        }
        int offset = getOffset(message);
        CompletableFuture<byte[]> trailer = message.findTrailerAt(offset);
        if (trailer != null) {
            return trailer.state() == Future.State.SUCCESS;
        }
        int remainingBytes = message.payload().length - offset;
        boolean needsSecondPartial = partialMessage != null
                && offset == 0
                && (remainingBytes > Payloads.MAX_FRAGMENT_DATA_BYTES || message.trailer() != null);
        return !needsSecondPartial && (admitsLargeFragment || remainingBytes < Payloads.LARGE_FRAGMENT_DATA_BYTES);
    }
}
