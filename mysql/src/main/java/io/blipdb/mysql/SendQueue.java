package io.blipdb.mysql;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The output of a socket that the peer's TCP has not acknowledged. A closed socket answers data with a reset instead. */
final class SendQueue {
    /** See tcp(7). */
    private static final long SIOCOUTQ = 0x5411;

    @SuppressWarnings("restricted")
    private static final MethodHandle IOCTL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                    Linker.Option.firstVariadicArg(2));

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
            return (int) IOCTL.invokeExact(nativeChannel.fd().intValue(), SIOCOUTQ, sizeBytes) == 0
                    && sizeBytes.get(JAVA_INT, 0) == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("The native call ioctl failed", failure);
        }
    }
}
