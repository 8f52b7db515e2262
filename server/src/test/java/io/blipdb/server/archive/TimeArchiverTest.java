package io.blipdb.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.backup.MemoryObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeArchiverTest {
    private static final long CLUSTER_ID = 7;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void marksContinueDuringASlowUpload() throws IOException {
        var seqno = new AtomicLong();
        var pendingMarks = new CountDownLatch(4);
        var sampler = new TimeSampler(() -> {
            pendingMarks.countDown();
            return seqno.incrementAndGet();
        });
        var isNextRequestSlow = new AtomicBoolean();
        try (var executor = Executors.newSingleThreadScheduledExecutor()) {
            var store = new MemoryObjectStore(new ConcurrentSkipListMap<>(), () -> {
                if (isNextRequestSlow.getAndSet(false)) {
                    sampler.scheduleChecks(executor);
                    assertThat(Uninterruptibles.awaitUninterruptibly(pendingMarks, TIMEOUT))
                            .isTrue();
                }
            });
            Archive archive = new ObjectArchive(store, "passphrase", OptionalInt.empty());
            var archiver = new TimeArchiver(
                    new Archive.Limits(Duration.ZERO, 1 << 20, 1 << 20),
                    new AtomicReference<>(archive.openHistory(CLUSTER_ID)),
                    0,
                    sampler);

            isNextRequestSlow.set(true);
            var _ = archiver.appendRecords();
            var _ = archiver.appendRecords();

            List<TimeMark> marks = new ArrayList<>();
            ArchiveLayout.scanFiles(
                    archive, CLUSTER_ID, ArchiveLayout.TIMES_SUFFIX, file -> marks.addAll(TimeMark.readAll(file)));
            assertThat(marks)
                    .map(TimeMark::seqno)
                    .startsWith(LongStream.rangeClosed(1, 5).boxed().toArray(Long[]::new));
        }
    }
}
