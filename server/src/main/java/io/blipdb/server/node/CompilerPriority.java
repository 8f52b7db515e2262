package io.blipdb.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.local.CpuAffinity;
import io.blipdb.storage.NativeFunction;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the JIT compiler's threads precedence in a new process. Under load they otherwise get under half of a core each,
 * while the other threads spend several times the usual CPU in unoptimized code. See
 * {@code journal/restart-under-load.md}.
 */
final class CompilerPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);

    /** Below the precedence of the group and apply threads. */
    static final int RAISED_NICE_VALUE = -8;

    /** On fewer cores, the compiler's threads would leave too few for the event loops. */
    private static final int MIN_CORE_COUNT = 6;

    private static final Duration MAX_DURATION = Duration.ofSeconds(30);

    /** Linux truncates names to 15 characters. */
    private static final Pattern THREAD_NAME = Pattern.compile("C[12] CompilerThre");

    private static final int PRIO_PROCESS = 0;

    private final NativeFunction getPriority = new NativeFunction("getpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    private final NativeFunction setPriority =
            new NativeFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);

    private CompilerPriority() {}

    /**
     * Raises the priority for at most {@code timeout}. Has no effect outside Linux, without the permission, in a process
     * that an operator has given a priority, or in one that may run on more than {@code coreCount} cores, which it shares.
     */
    static Closeable start(int coreCount, Duration timeout) throws IOException {
        if (!timeout.isPositive()
                || !Files.isDirectory(ThreadAffinity.THREAD_DIRECTORY)
                || !hasEnoughOwnCores(coreCount, CpuAffinity.readAllowedCores().size())) {
            return () -> {};
        }
        Thread thread = Thread.ofPlatform()
                .name("jit-priority")
                .daemon()
                .start(() -> new CompilerPriority().holdPriority(Comparators.min(timeout, MAX_DURATION)));
        return () -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        };
    }

    static boolean hasEnoughOwnCores(int coreCount, int allowedCoreCount) {
        return coreCount >= MIN_CORE_COUNT && allowedCoreCount <= coreCount;
    }

    private void holdPriority(Duration duration) {
        replaceNiceValue(0, RAISED_NICE_VALUE);
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            // The node is stopping.
        }
        replaceNiceValue(RAISED_NICE_VALUE, 0);
    }

    /** Compiler threads start further ones, which inherit their value, so this repeats until it finds no thread to change. */
    private void replaceNiceValue(int expectedValue, int newValue) {
        try {
            boolean hasChanged = true;
            while (hasChanged) {
                hasChanged = false;
                for (int threadId : ThreadAffinity.listThreadIds()) {
                    hasChanged |= getPriority.call(PRIO_PROCESS, threadId) == expectedValue
                            && isCompilerThread(threadId)
                            && setPriority.call(PRIO_PROCESS, threadId, newValue) == 0;
                }
            }
        } catch (IOException | UncheckedIOException failure) {
            LOGGER.warn("Cannot set the nice value of the compiler's threads to {}: {}", newValue, failure.toString());
        }
    }

    private static boolean isCompilerThread(int threadId) {
        try {
            return THREAD_NAME
                    .matcher(Files.readString(ThreadAffinity.THREAD_DIRECTORY.resolve(threadId + "/comm")))
                    .lookingAt();
        } catch (IOException threadEnded) {
            return false;
        }
    }
}
