package io.blipdb.testkit.fault.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.storage.NativeFunction;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Copies the packets of one device to another after a fixed delay, on a thread of its own. Many kernels lack netem. */
final class PacketDelay implements Closeable {
    private static final long CLOSE_CHECK_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** Further packets are dropped, as by a switch. */
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    private static final NativeFunction SET_PRIORITY =
            new NativeFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    private static final int HIGHEST_PRIORITY = -20;

    private record Packet(long dueNanos, byte[] bytes) {}

    private final Queue<Packet> packets = new ArrayDeque<>();
    private final MemorySegment buffer = Arena.ofAuto().allocate(TunDevice.MAX_PACKET_BYTES);
    private final TunDevice source;
    private final TunDevice destination;
    private final long delayNanos;
    private final Thread thread;
    private long queuedBytes;
    private volatile boolean isClosed;

    PacketDelay(TunDevice source, TunDevice destination, Duration delay) {
        this.source = source;
        this.destination = destination;
        this.delayNanos = delay.toNanos();
        thread = Thread.ofPlatform().name("packet-delay").daemon().start(this::forwardPackets);
    }

    /** Leaves the devices open. */
    @Override
    public void close() {
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void forwardPackets() {
        try {
            // On Linux this affects the calling thread alone, which must not wait behind the load generator.
            SET_PRIORITY.call(0, 0, HIGHEST_PRIORITY);
            while (!isClosed) {
                long timeoutNanos = writeDuePackets();
                long sizeBytes = source.readPacket(buffer);
                if (sizeBytes < 0) {
                    source.awaitPacket(Math.min(timeoutNanos, CLOSE_CHECK_INTERVAL_NANOS));
                } else if (queuedBytes < MAX_QUEUED_BYTES) {
                    queuedBytes += sizeBytes;
                    packets.add(new Packet(
                            System.nanoTime() + delayNanos,
                            buffer.asSlice(0, sizeBytes).toArray(ValueLayout.JAVA_BYTE)));
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns the time until the next packet is due. */
    private long writeDuePackets() throws IOException {
        for (Packet packet = packets.peek(); packet != null; packet = packets.peek()) {
            long remainingNanos = packet.dueNanos() - System.nanoTime();
            if (remainingNanos > 0) {
                return remainingNanos;
            }
            byte[] bytes = packets.remove().bytes();
            queuedBytes -= bytes.length;
            destination.writePacket(buffer.asSlice(0, bytes.length).copyFrom(MemorySegment.ofArray(bytes)));
        }
        return Long.MAX_VALUE;
    }
}
