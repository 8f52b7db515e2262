package io.blipdb.mysql;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.blipdb.storage.NativeFunction;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The output of a socket that the peer's TCP has not acknowledged. A closed socket answers data with a reset instead. */
final class SendQueue {
    /** See tcp(7). */
    private static final long SIOCOUTQ = 0x5411;

    private static final NativeFunction IOCTL = new NativeFunction("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    private SendQueue() {}

    /** Only the event loop of {@code channel} may call it. Without a native socket, only unwritten output is visible. */
    static boolean isEmpty(Channel channel) {
        ChannelOutboundBuffer unwritten = channel.unsafe().outboundBuffer();
        if (unwritten == null || unwritten.totalPendingWriteBytes() > 0) {
            return false;
        }
        if (!(channel instanceof UnixChannel nativeChannel)) {
            return true;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment sizeBytes = arena.allocate(JAVA_INT);
            return IOCTL.call(nativeChannel.fd().intValue(), SIOCOUTQ, sizeBytes) == 0
                    && sizeBytes.get(JAVA_INT, 0) == 0;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
