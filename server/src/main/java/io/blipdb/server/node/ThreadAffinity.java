package io.blipdb.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.blipdb.storage.NativeFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Sets the cores on which single threads of this process may run. A thread id is that of Linux, not Java's. */
final class ThreadAffinity {
    static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

    private final NativeFunction setAffinity =
            new NativeFunction("sched_setaffinity", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    static int getCurrentThreadId() {
        try {
            return parseThreadId(Files.readSymbolicLink(Path.of("/proc/thread-self")));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static Set<Integer> listThreadIds() throws IOException {
        try (Stream<Path> directories = Files.list(THREAD_DIRECTORY)) {
            return directories.map(ThreadAffinity::parseThreadId).collect(toUnmodifiableSet());
        }
    }

    /** Has no effect if the thread has ended, or if the call is not permitted. */
    void setCores(int threadId, List<Integer> cores) throws IOException {
        var mask = new BitSet();
        cores.forEach(mask::set);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocateFrom(JAVA_LONG, mask.toLongArray());
            var _ = setAffinity.call(threadId, words.byteSize(), words);
        }
    }

    private static int parseThreadId(Path directory) {
        return Integer.parseInt(directory.getFileName().toString());
    }
}
