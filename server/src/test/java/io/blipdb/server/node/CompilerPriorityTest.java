package io.blipdb.server.node;

import static io.blipdb.server.node.CompilerPriority.RAISED_NICE_VALUE;
import static io.blipdb.server.node.CompilerPriority.hasEnoughOwnCores;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.replication.node.ThreadPriority;
import io.blipdb.storage.NativeFunction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(300)
class CompilerPriorityTest {
    private final NativeFunction getPriority = new NativeFunction("getpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    @Test
    void onlyTheCompilerThreadsAreRaisedAndClosingRestoresThem() throws Exception {
        assumeTrue(readNiceValue(0) == 0 && canRaisePriority());

        try (var _ = CompilerPriority.start(Integer.MAX_VALUE, Duration.ofHours(1))) {
            while (listRaisedThreadIds().size() < 2) {
                Thread.sleep(10);
            }
            assertThat(readNiceValue(0)).isZero();
            assertThat(readNiceValue((int) ProcessHandle.current().pid())).isZero();
        }

        assertThat(listRaisedThreadIds()).isEmpty();
    }

    @Test
    void smallNodeAndNodeThatSharesItsCoresKeepThePriority() {
        assertThat(hasEnoughOwnCores(8, 8)).isTrue();
        assertThat(hasEnoughOwnCores(4, 4)).isFalse();
        assertThat(hasEnoughOwnCores(7, 8)).isFalse();
    }

    private List<Integer> listRaisedThreadIds() throws IOException {
        List<Integer> threadIds = new ArrayList<>();
        for (int threadId : ThreadAffinity.listThreadIds()) {
            if (readNiceValue(threadId) == RAISED_NICE_VALUE) {
                threadIds.add(threadId);
            }
        }
        return threadIds;
    }

    private boolean canRaisePriority() throws Exception {
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            thread.execute(ThreadPriority::raiseCurrentThread);
            return thread.submit(() -> readNiceValue(0)).get() <= RAISED_NICE_VALUE;
        }
    }

    /** The id 0 is the calling thread. */
    private long readNiceValue(int threadId) throws IOException {
        return getPriority.call(0, threadId);
    }
}
