package io.blipdb.group.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;

/** A log whose executors run only when the test says so. */
final class LogFixture {
    static final LogOptions SMALL_SEGMENTS = new LogOptions(4096, Long.MAX_VALUE, 512);

    final Queue<Runnable> tasks = new ArrayDeque<>();
    final List<Throwable> failures = new ArrayList<>();
    final SegmentedLog log;

    LogFixture(LogDirectory directory) throws IOException {
        this(directory, SMALL_SEGMENTS);
    }

    LogFixture(LogDirectory directory, LogOptions options) throws IOException {
        log = SegmentedLog.open(
                directory, options, new LogExecutors(tasks::add, tasks::add, tasks::add, tasks::add, failures::add));
    }

    /** Returns an entry whose payload is a function of its position. */
    static LogEntry createEntry(long seqno, long epoch) {
        Random random = new Random(seqno * 1_000_003 + epoch);
        byte[] payload = new byte[random.nextInt(300)];
        random.nextBytes(payload);
        return new LogEntry(seqno, epoch, payload);
    }

    void appendEntries(int count, long epoch) {
        for (int index = 0; index < count; index++) {
            log.append(createEntry(log.getLastSeqno() + 1, epoch));
        }
    }

    /** Appends entries with one sync each. */
    void commitEntries(int count, long epoch) {
        for (int index = 0; index < count; index++) {
            appendEntries(1, epoch);
            syncLog();
        }
    }

    void syncLog() {
        log.sync(() -> {});
        runTasks();
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    /** Reads every entry, checks its payload and returns the epochs in order. */
    List<Long> readEpochs() {
        List<Long> epochs = new ArrayList<>();
        for (long seqno = log.getFirstSeqno(); seqno <= log.getLastSeqno(); ) {
            List<LogEntry> entries = log.readBlocking(seqno, 1000);
            assertThat(entries).isNotEmpty();
            for (LogEntry entry : entries) {
                assertThat(entry.seqno()).isEqualTo(seqno);
                assertThat(entry.epoch()).isEqualTo(log.getEpoch(seqno));
                assertThat(entry.payload())
                        .isEqualTo(createEntry(seqno++, entry.epoch()).payload());
                epochs.add(entry.epoch());
            }
        }
        return epochs;
    }
}
