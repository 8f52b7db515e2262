package io.blipdb.testkit.fault.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.blipdb.storage.NativeFunction;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A Linux TUN device, which exchanges IP packets with this process. It stays usable in any namespace. Needs root. */
final class TunDevice implements Closeable {
    /** An unsegmented TCP packet of 64 KiB, with the header that describes its offloads. */
    static final int MAX_PACKET_BYTES = (64 << 10) + 64;

    private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x80802;
    private static final long TUNSETIFF = 0x400454CAL;
    private static final long TUNSETOFFLOAD = 0x400454D0L;
    private static final short IFF_TUN_NO_PI_VNET_HDR = 0x5001;
    private static final long TUN_F_CSUM_TSO4 = 0x3;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;
    private static final short POLLIN = 1;

    private static final NativeFunction OPEN = new NativeFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final NativeFunction IOCTL = new NativeFunction("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final NativeFunction READ = new NativeFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final NativeFunction WRITE = new NativeFunction("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final NativeFunction PPOLL =
            new NativeFunction("ppoll", JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS);
    private static final NativeFunction CLOSE = new NativeFunction("close", JAVA_INT, JAVA_INT);

    private final int descriptor;
    private final MemorySegment pollRequest = Arena.ofAuto().allocate(JAVA_INT, 2);
    private final MemorySegment pollTimeout = Arena.ofAuto().allocate(JAVA_LONG, 2);

    /** Creates the device {@code name} in this process's namespace. Closing deletes it. */
    TunDevice(String name) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) OPEN.call(arena.allocateFrom("/dev/net/tun"), O_RDWR_NONBLOCK_CLOEXEC);
            MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
            request.setString(0, name);
            request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI_VNET_HDR);
            if (IOCTL.call(descriptor, TUNSETIFF, request.address()) != 0
                    || IOCTL.call(descriptor, TUNSETOFFLOAD, TUN_F_CSUM_TSO4) != 0) {
                close();
                throw new IOException("cannot create the device " + name + " through /dev/net/tun");
            }
        }
        pollRequest.set(JAVA_INT, 0, descriptor);
        pollRequest.set(JAVA_SHORT, Integer.BYTES, POLLIN);
    }

    /** Returns the size of the packet that was read into {@code buffer}, or a negative number if none is queued. */
    long readPacket(MemorySegment buffer) throws IOException {
        return READ.call(descriptor, buffer, buffer.byteSize());
    }

    /** Thread-safe. A packet that the kernel refuses is lost. */
    void writePacket(MemorySegment packet) throws IOException {
        WRITE.call(descriptor, packet, packet.byteSize());
    }

    /** Waits until a packet is queued, for at most {@code timeoutNanos}, which must be below one second. */
    void awaitPacket(long timeoutNanos) throws IOException {
        pollTimeout.setAtIndex(JAVA_LONG, 1, Math.max(0, timeoutNanos));
        PPOLL.call(pollRequest, 1L, pollTimeout, MemorySegment.NULL);
    }

    @Override
    public void close() throws IOException {
        CLOSE.call(descriptor);
    }
}
