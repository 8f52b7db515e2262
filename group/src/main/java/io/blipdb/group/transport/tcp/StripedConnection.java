package io.blipdb.group.transport.tcp;

import io.blipdb.group.transport.MalformedPacketException;
import io.blipdb.group.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One ordered stream of frames in each direction, over one or more TCP connections. Linux's default buffers limit each of
 * those to about 30 MB/s at a round trip of 80 ms, and only root can raise them. Both ends derive the stripe of a frame from
 * the sizes of the earlier ones, so the stream ends with any of its stripes. See journal/distant-standby.md.
 */
final class StripedConnection {
    /** Above the largest window of a feed and one more frame. */
    static final int MAX_REORDER_BYTES = 4 * Transport.MAX_FRAME_BYTES;

    private static final int MAX_STRIPE_COUNT = 16;
    private static final int TURN_BYTES = 64 << 10;
    /** Keeps all stripes of an idle stream within their read timeout. */
    private static final int MAX_TURN_FRAME_COUNT = 4;
    /** Charged for each queued frame, so that {@link #MAX_REORDER_BYTES} also bounds the number of tiny ones. */
    private static final int FRAME_OVERHEAD_BYTES = 32;

    /** One TCP connection. */
    interface Stripe {
        boolean isOpen();

        boolean isWritable();

        /** Returns whether any bytes have arrived since the last call. */
        boolean pollReceipt();

        /** Returns false if it has dropped {@code frame}. */
        boolean sendFrame(byte[] frame);

        void close();
    }

    /** The dialer's first frame on each stripe. */
    record Header(long connectionId, int stripeIndex, int stripeCount) {
        private static final int SIZE_BYTES = Long.BYTES + 2;

        Header {
            if (stripeIndex < 0 || stripeIndex >= stripeCount || stripeCount > MAX_STRIPE_COUNT) {
                throw new MalformedPacketException(
                        "invalid stripe index %d or count %d".formatted(stripeIndex, stripeCount));
            }
        }

        static Header decode(ByteBuffer frame) {
            if (frame.remaining() != SIZE_BYTES) {
                throw new MalformedPacketException(
                        "stripe header has %d bytes instead of %d".formatted(frame.remaining(), SIZE_BYTES));
            }
            return new Header(frame.getLong(), frame.get(), frame.get());
        }

        byte[] encode() {
            return ByteBuffer.allocate(SIZE_BYTES)
                    .putLong(connectionId)
                    .put((byte) stripeIndex)
                    .put((byte) stripeCount)
                    .array();
        }
    }

    private final int stripeCount;
    private final Consumer<ByteBuffer> receiver;
    private final Map<Integer, Stripe> stripesByIndex = new TreeMap<>();
    private final List<Stripe> stripes = new ArrayList<>();
    private final List<Queue<ByteBuffer>> reorderQueues = new ArrayList<>();
    private final Turn sendTurn = new Turn();
    private final Turn receiveTurn = new Turn();
    private long reorderBytes;
    private boolean hasDelivered;
    private boolean isClosed;

    StripedConnection(int stripeCount, Consumer<ByteBuffer> receiver) {
        this.stripeCount = stripeCount;
        this.receiver = receiver;
        for (int index = 0; index < stripeCount; index++) {
            reorderQueues.add(new ArrayDeque<>());
        }
    }

    /** Returns the receiver of the frames of {@code stripe}. */
    Consumer<ByteBuffer> addStripe(Header header, Stripe stripe) {
        if (header.stripeCount() != stripeCount || stripesByIndex.putIfAbsent(header.stripeIndex(), stripe) != null) {
            throw new MalformedPacketException(header + " repeats an index or differs from stripeCount " + stripeCount);
        }
        if (isClosed) {
            stripe.close();
        } else if (stripesByIndex.size() == stripeCount) {
            stripes.addAll(stripesByIndex.values());
            deliverQueuedFrames();
        }
        return frame -> onFrame(header.stripeIndex(), frame);
    }

    /** Returns whether all stripes have been added. Until then it neither sends nor delivers. */
    boolean isComplete() {
        return !stripes.isEmpty();
    }

    boolean isOpen() {
        return !isClosed && stripesByIndex.values().stream().allMatch(Stripe::isOpen);
    }

    /** Closes all stripes if one has closed, and returns whether it is closed now. */
    boolean closeIfBroken() {
        if (!isClosed && !isOpen()) {
            close();
        }
        return isClosed;
    }

    boolean isWritable() {
        return isComplete() && stripes.get(sendTurn.stripeIndex).isWritable();
    }

    /** Returns whether the stream has advanced since the last call. Bytes that wait for another stripe do not count. */
    boolean pollReceipt() {
        boolean hasReceived =
                isComplete() && stripes.get(receiveTurn.stripeIndex).pollReceipt();
        hasReceived |= hasDelivered;
        hasDelivered = false;
        return hasReceived;
    }

    void sendFrame(byte[] frame) {
        if (isComplete() && stripes.get(sendTurn.stripeIndex).sendFrame(frame)) {
            sendTurn.recordFrame(frame.length);
        }
    }

    void close() {
        isClosed = true;
        stripesByIndex.values().forEach(Stripe::close);
        reorderQueues.forEach(Queue::clear);
    }

    private void onFrame(int stripeIndex, ByteBuffer frame) {
        // A closed stripe still decodes its buffered input, which may follow a discarded frame.
        if (isClosed) {
            return;
        }
        if (isComplete() && stripeIndex == receiveTurn.stripeIndex) {
            deliverFrame(frame);
            deliverQueuedFrames();
            return;
        }
        reorderBytes += frame.remaining() + FRAME_OVERHEAD_BYTES;
        if (reorderBytes > MAX_REORDER_BYTES) {
            close();
        } else {
            reorderQueues
                    .get(stripeIndex)
                    .add(ByteBuffer.allocate(frame.remaining()).put(frame).flip());
        }
    }

    private void deliverQueuedFrames() {
        while (!reorderQueues.get(receiveTurn.stripeIndex).isEmpty()) {
            ByteBuffer frame = reorderQueues.get(receiveTurn.stripeIndex).remove();
            reorderBytes -= frame.remaining() + FRAME_OVERHEAD_BYTES;
            deliverFrame(frame);
        }
    }

    private void deliverFrame(ByteBuffer frame) {
        hasDelivered = true;
        receiveTurn.recordFrame(frame.remaining());
        receiver.accept(frame);
    }

    /** The stripe that carries the next frame in one direction. */
    private final class Turn {
        private int stripeIndex;
        private int usedBytes;

        void recordFrame(int sizeBytes) {
            usedBytes += Math.max(sizeBytes, TURN_BYTES / MAX_TURN_FRAME_COUNT);
            if (usedBytes >= TURN_BYTES) {
                usedBytes = 0;
                stripeIndex = (stripeIndex + 1) % stripeCount;
            }
        }
    }
}
