package io.blipdb.replication;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Ticker;
import io.blipdb.storage.NativeFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;

/** Operations on the current thread of the operating system, which the JDK does not offer to a virtual thread. */
public final class PlatformThreads {
    public static final Ticker CPU_CLOCK = new Ticker() {
        @Override
        public long read() {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment time = arena.allocate(JAVA_LONG, 2);
                call(CLOCK_GETTIME, CLOCK_THREAD_CPUTIME_ID, time);
                return TimeUnit.SECONDS.toNanos(time.getAtIndex(JAVA_LONG, 0)) + time.getAtIndex(JAVA_LONG, 1);
            }
        }
    };

    private static final int CLOCK_THREAD_CPUTIME_ID = 3;
    private static final NativeFunction CLOCK_GETTIME =
            new NativeFunction("clock_gettime", JAVA_INT, JAVA_INT, ADDRESS);
    private static final NativeFunction SCHED_YIELD = new NativeFunction("sched_yield", JAVA_INT);

    private PlatformThreads() {}

    /**
     * Lets the threads that wait for the caller's core run first. Unlike a low priority, this needs no privilege to undo, and
     * never delays a thread that holds a monitor.
     */
    public static void yieldCore() {
        call(SCHED_YIELD);
    }

    private static void call(NativeFunction function, Object... arguments) {
        try {
            var _ = function.call(arguments);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
