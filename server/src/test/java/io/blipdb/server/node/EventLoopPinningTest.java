package io.blipdb.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.blipdb.server.local.CpuAffinity;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class EventLoopPinningTest {
    @AutoClose
    private final ExecutorService firstLoop = Executors.newSingleThreadExecutor();

    @AutoClose
    private final ExecutorService secondLoop = Executors.newSingleThreadExecutor();

    @AutoClose
    private final ExecutorService childThread = Executors.newSingleThreadExecutor();

    private List<Integer> cores;

    @BeforeEach
    void readCores() throws IOException {
        cores = CpuAffinity.readAllowedCores();
        assumeTrue(cores.size() > 1);
    }

    @Test
    void eachLoopHasItsOwnCoreOnlyWhileTheNodeIsBusy() throws Exception {
        var pinning = new EventLoopPinning(List.of(firstLoop, secondLoop), List.of(), cores.size());
        holdUtilization(pinning, 0.3);
        assertThat(readCoresOf(firstLoop)).isEqualTo(cores);

        holdUtilization(pinning, 0.6);
        holdUtilization(pinning, 0.3);
        assertThat(readCoresOf(firstLoop)).containsExactly(cores.getLast());
        assertThat(readCoresOf(secondLoop)).containsExactly(cores.get(cores.size() - 2));

        holdUtilization(pinning, 0.1);
        assertThat(readCoresOf(firstLoop)).isEqualTo(cores);
        assertThat(readCoresOf(secondLoop)).isEqualTo(cores);
    }

    @Test
    void serialThreadsShareACoreWithoutALoopOnlyWhileTheNodeIsBusy() throws Exception {
        var pinning = new EventLoopPinning(List.of(firstLoop), List.of(List.of(secondLoop, childThread)), cores.size());

        holdUtilization(pinning, 0.6);
        assertThat(readCoresOf(firstLoop)).containsExactly(cores.getLast());
        assertThat(readCoresOf(secondLoop)).containsExactly(cores.getFirst());
        assertThat(readCoresOf(childThread)).containsExactly(cores.getFirst());

        holdUtilization(pinning, 0.1);
        assertThat(readCoresOf(secondLoop)).isEqualTo(cores);
        assertThat(readCoresOf(childThread)).isEqualTo(cores);
    }

    @Test
    void serialThreadsKeepAllCoresIfTheLoopsLeaveTooFew() throws Exception {
        List<List<Executor>> serialThreads = Collections.nCopies(cores.size(), List.of(secondLoop));

        holdUtilization(new EventLoopPinning(List.of(firstLoop), serialThreads, cores.size()), 1);

        assertThat(readCoresOf(firstLoop)).containsExactly(cores.getLast());
        assertThat(readCoresOf(secondLoop)).isEqualTo(cores);
    }

    @Test
    void stalledSerialThreadDelaysNeitherTheStartNorTheStop() throws Exception {
        var request = new CountDownLatch(1);
        Executor stalledThread = _ -> request.countDown();

        try (var _ = EventLoopPinning.start(List.of(firstLoop), List.of(List.of(stalledThread)), cores.size())) {
            assertThat(request.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    @Test
    void threadThatAPinnedLoopStartsGetsAllCores() throws Exception {
        var pinning = new EventLoopPinning(List.of(firstLoop), List.of(), cores.size());
        holdUtilization(pinning, 1);
        assertThat(firstLoop.submit(() -> readCoresOf(childThread)).get()).hasSize(1);

        pinning.updateAffinities(cores.size());

        assertThat(readCoresOf(childThread)).isEqualTo(cores);
        assertThat(readCoresOf(firstLoop)).hasSize(1);
    }

    @Test
    void nodeThatSharesItsCoresIsNotPinned() throws Exception {
        holdUtilization(new EventLoopPinning(List.of(firstLoop), List.of(), cores.size() - 1), 1);

        assertThat(readCoresOf(firstLoop)).isEqualTo(cores);
    }

    private void holdUtilization(EventLoopPinning pinning, double utilization) throws IOException {
        for (int index = 0; index < 50; index++) {
            pinning.updateAffinities(utilization * cores.size());
        }
    }

    private static List<Integer> readCoresOf(ExecutorService thread) throws Exception {
        return CpuAffinity.readAllowedCores(ThreadAffinity.THREAD_DIRECTORY.resolve(
                thread.submit(ThreadAffinity::getCurrentThreadId).get().toString()));
    }
}
