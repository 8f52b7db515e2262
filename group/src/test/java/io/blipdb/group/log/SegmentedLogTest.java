package io.blipdb.group.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.blipdb.group.log.LogRecovery.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedLogTest {
    private final CrashingLogDirectory directory = new CrashingLogDirectory();

    @Test
    void tornHintLeavesThePreviousOne() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            var crashingDirectory = new CrashingLogDirectory();
            var fixture = new LogFixture(crashingDirectory);
            byte[] previousHint = "a".repeat(400).getBytes(StandardCharsets.US_ASCII);
            byte[] tornHint = "b".repeat(400).getBytes(StandardCharsets.US_ASCII);
            fixture.log.writeHint(previousHint);
            fixture.runTasks();
            crashingDirectory.failAfter(1);
            fixture.log.writeHint(tornHint);
            fixture.runTasks();
            assertThat(fixture.failures).hasSize(1);

            crashingDirectory.losePower(new Random(seed));
            crashingDirectory.failAfter(Integer.MAX_VALUE);

            assertThat(new LogFixture(crashingDirectory).log.getRecoveredHint()).isIn(previousHint, tornHint);
        }
    }

    /** Client connections may hold all file descriptors. */
    @Test
    void writingAHintOpensNoFile() throws IOException {
        var fixture = new LogFixture(directory);
        fixture.runTasks();
        int openCount = directory.getOpenCount();
        byte[] hint = {1, 2, 3};

        fixture.log.writeHint(hint);
        fixture.runTasks();

        assertThat(directory.getOpenCount()).isEqualTo(openCount);
        assertThat(new LogFixture(directory).log.getRecoveredHint()).isEqualTo(hint);
    }

    @Test
    void savedEntriesOutlastTheirTruncation() throws IOException {
        var crashingDirectory = new CrashingLogDirectory();
        new LogFixture(crashingDirectory).commitEntries(100, 1);
        var fixture = new LogFixture(crashingDirectory);

        fixture.log.saveEntries(11, 100, "saved");
        fixture.log.truncateAfter(10);
        fixture.commitEntries(100, 2);
        crashingDirectory.losePower(new Random(1));

        var format = new RecordFormat(0);
        ByteBuffer content = ByteBuffer.wrap(crashingDirectory.getContent("saved"));
        for (long seqno = 11; seqno <= 100; seqno++) {
            byte[] payload = LogFixture.createEntry(seqno, 1).payload();
            int payloadOffset = content.position() + RecordFormat.HEADER_BYTES;
            assertThat(content.getInt()).isEqualTo(format.computeChecksum(payload.length, seqno, 1, 10, payload));
            assertThat(content.slice(payloadOffset, payload.length)).isEqualTo(ByteBuffer.wrap(payload));
            content.position(payloadOffset + payload.length + RecordFormat.getPaddingBytes(payload.length));
        }
    }

    @Test
    void renamedDirectoryIsIntactAndCopiedDirectoryIsNot(@TempDir Path root) throws IOException {
        LogFixture original = new LogFixture(new FileSystemLogDirectory(root.resolve("original")));
        original.log.writeMetadata(new byte[] {1});
        original.commitEntries(5, 1);
        original.log.close();
        Path renamed = Files.move(root.resolve("original"), root.resolve("renamed"));
        Path copy = Files.createDirectory(root.resolve("copy"));
        for (String name : new FileSystemLogDirectory(renamed).listFiles()) {
            Files.copy(renamed.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }

        assertThat(readVerdict(new FileSystemLogDirectory(renamed))).isEqualTo(Verdict.INTACT);
        assertThat(readVerdict(new FileSystemLogDirectory(copy))).isEqualTo(Verdict.RESTORED_COPY);
        assertThat(new LogFixture(new FileSystemLogDirectory(copy)).readEpochs())
                .hasSize(5);
    }

    @Test
    void logOfALaterFormatVersionIsRefusedAndNotTakenForDamaged(@TempDir Path root) throws IOException {
        int headerBytes = 20;
        byte[] header = Bytes.concat(Ints.toByteArray(headerBytes), Ints.toByteArray(99), Longs.toByteArray(1));
        byte[] checksum = Ints.toByteArray(Hashing.crc32c().hashBytes(header).asInt());
        Files.write(root.resolve(ManifestStore.FILE_NAMES.getFirst()), Bytes.concat(checksum, header));

        assertThatThrownBy(() -> new LogFixture(new FileSystemLogDirectory(root)))
                .hasMessageContaining("log format version 99 is not supported");
    }

    @Test
    void damageIsReportedAtEveryStartUntilMetadataIsWritten() throws IOException {
        new LogFixture(directory).commitEntries(10, 1);
        corruptEntry(10);

        assertThat(readVerdict(directory)).isEqualTo(Verdict.DAMAGED);
        LogFixture second = new LogFixture(directory);
        assertThat(second.log.getRecovery().verdict()).isEqualTo(Verdict.DAMAGED);
        assertThat(second.readEpochs()).hasSize(9);
        second.log.writeMetadata(new byte[] {1});
        second.syncLog();
        assertThat(readVerdict(directory)).isEqualTo(Verdict.INTACT);
    }

    @Test
    void releasedEntriesLeaveMemoryOnlyOnceSyncedAndStayReadable() throws IOException {
        LogFixture fixture = new LogFixture(directory, new LogOptions(4096, Long.MAX_VALUE, 1 << 20));
        fixture.log.releaseCached(7);
        fixture.appendEntries(5, 1);
        fixture.log.sync(() -> {});
        fixture.appendEntries(5, 1);
        fixture.runTasks();
        assertThat(fixture.log.getCached(5)).isNull();
        assertThat(fixture.log.getCached(6)).isNotNull();

        fixture.syncLog();
        assertThat(fixture.log.getCached(7)).isNull();
        assertThat(fixture.log.getCached(8)).isNotNull();
        assertThat(fixture.readEpochs()).hasSize(10);
    }

    @Test
    void entryLargerThanASegmentSurvivesARestart(@TempDir Path path) throws IOException {
        byte[] payload = new byte[1_000_001];
        new Random(1).nextBytes(payload);
        LogFixture fixture = new LogFixture(new FileSystemLogDirectory(path));
        fixture.log.append(new LogEntry(1, 1, payload));
        fixture.commitEntries(2, 1);

        Log reopened = new LogFixture(new FileSystemLogDirectory(path)).log;

        assertThat(reopened.getLastSeqno()).isEqualTo(3);
        assertThat(reopened.readBlocking(1, 1).getFirst().payload()).isEqualTo(payload);
    }

    @Test
    void retentionRecyclesFilesButNeverPassesTheRetainedSeqno() throws IOException {
        LogOptions options = new LogOptions(4096, 16_384, 0);
        LogFixture fixture = new LogFixture(directory, options);
        fixture.commitEntries(300, 1);
        assertThat(fixture.log.getFirstSeqno()).isEqualTo(1);

        fixture.log.retainFrom(100);
        fixture.commitEntries(100, 2);
        assertThat(fixture.log.getFirstSeqno()).isBetween(2L, 100L);

        for (int round = 0; round < 100; round++) {
            fixture.log.retainFrom(fixture.log.getLastSeqno());
            fixture.commitEntries(10, 3 + round);
        }
        assertThat(fixture.log.getSizeBytes()).isBetween(12_000L, 21_000L);
        assertThat(directory.listFiles()).hasSizeLessThan(12);
        assertThat(new LogFixture(directory, options).readEpochs())
                .endsWith(fixture.readEpochs().toArray(Long[]::new));
    }

    @Test
    void spareFileIsFilledInStepsAndOfferedOnlyWhenComplete() throws IOException {
        var executors = new LogExecutors(Runnable::run, Runnable::run, Runnable::run, Runnable::run, _ -> {});
        SegmentFilePool pool = new SegmentFilePool(directory, executors, List.of());

        pool.prepareSpareFile(8 << 20, 0.3);
        assertThat(pool.hasSpareFile()).isFalse();
        assertThat(directory.openFile(Segment.formatFileName(1)).getSizeBytes()).isEqualTo(3 << 20);
        assertThat(pool.acquireFile()).isEqualTo(2);

        pool.prepareSpareFile(16 << 20, 1);
        assertThat(pool.acquireFile()).isEqualTo(1);
        assertThat(directory.openFile(Segment.formatFileName(1)).getSizeBytes()).isEqualTo(8 << 20);
    }

    @Test
    void logShrinksWhenTheVolumeRunsOutOfSpace() throws IOException {
        LogFixture fixture = new LogFixture(directory);
        fixture.commitEntries(600, 1);
        fixture.log.retainFrom(600);
        long initialBytes = fixture.log.getSizeBytes();

        fixture.log.reportFreeSpace(0);
        fixture.commitEntries(2, 1);

        assertThat(fixture.log.getSizeBytes()).isLessThan(initialBytes / 3);
    }

    @Test
    void backlogIsKeptBeyondTheBudgetOnlyWhileTheVolumeHasSpace() throws IOException {
        LogFixture fixture = new LogFixture(directory, new LogOptions(4096, 8192, 0));
        fixture.log.retainBacklog(300);
        fixture.commitEntries(900, 1);
        fixture.log.retainFrom(900);
        fixture.commitEntries(100, 1);
        assertThat(fixture.log.getFirstSeqno()).isBetween(2L, 300L);

        fixture.log.reportFreeSpace(0);
        fixture.commitEntries(2, 1);
        assertThat(fixture.log.getFirstSeqno()).isGreaterThan(300);
    }

    @Test
    void entriesThatAMemberLacksOutlastTheBacklogButDoNotFillTheVolume() throws IOException {
        LogFixture fixture = new LogFixture(directory, new LogOptions(4096, 8192, 0));
        fixture.log.retainForMembers(1);
        fixture.commitEntries(900, 1);
        fixture.log.retainFrom(900);
        fixture.log.reportFreeSpace(2 * fixture.log.getSizeBytes());
        fixture.commitEntries(2, 1);
        assertThat(fixture.log.getFirstSeqno()).isEqualTo(1);

        fixture.log.reportFreeSpace(0);
        fixture.commitEntries(2, 1);
        assertThat(fixture.log.getFirstSeqno()).isGreaterThan(300);
    }

    @Test
    void unarchivedEntriesAreKeptAndReportedBeyondTheSpaceLimit() throws IOException {
        LogFixture fixture = new LogFixture(directory, new LogOptions(4096, 8192, 0));
        fixture.log.retainUnarchived(300);
        fixture.commitEntries(900, 1);
        fixture.log.retainFrom(900);
        assertThat(fixture.log.retainUnarchived(300).writeLimitSeqno()).isLessThanOrEqualTo(300);

        fixture.log.reportFreeSpace(0);
        fixture.commitEntries(2, 1);

        assertThat(fixture.log.getFirstSeqno()).isBetween(2L, 300L);
        assertThat(fixture.log.retainUnarchived(300).writeLimitSeqno()).isBetween(301L, 900L);

        long limitSeqno = fixture.log.retainUnarchived(300).writeLimitSeqno();
        fixture.log.reportFreeSpace(fixture.log.getSizeBytes());
        assertThat(fixture.log.retainUnarchived(300).writeLimitSeqno()).isEqualTo(limitSeqno);
        fixture.log.reportFreeSpace(8 * fixture.log.getSizeBytes());
        assertThat(fixture.log.retainUnarchived(300).writeLimitSeqno()).isZero();
    }

    @Test
    void unarchivedEntriesAreReportedBeyondTheSegmentLimit() throws IOException {
        LogFixture fixture = new LogFixture(directory, new LogOptions(256, 8192, 0));
        fixture.log.retainUnarchived(1);
        while (fixture.log.retainUnarchived(1).writeLimitSeqno() <= 1) {
            assertThat(fixture.log.getLastSeqno()).isLessThan(100_000);
            fixture.commitEntries(100, 1);
            fixture.log.retainFrom(fixture.log.getLastSeqno());
        }
        fixture.commitEntries(100, 1);

        assertThat(fixture.log.getFirstSeqno()).isEqualTo(1);
    }

    @Test
    void readThatOverlapsATruncationReturnsTheNewEntries() throws IOException {
        LogFixture fixture = new LogFixture(directory);
        fixture.commitEntries(40, 1);
        List<LogEntry> entries = new ArrayList<>();
        fixture.log.read(5, 1, entries::addAll);
        fixture.tasks.remove().run();
        fixture.tasks.remove().run();

        fixture.log.truncateAfter(3);
        fixture.appendEntries(5, 2);
        fixture.runTasks();

        assertThat(entries).extracting(LogEntry::epoch).containsExactly(2L);
        assertThat(fixture.log.getEpochStartSeqno(7)).isEqualTo(4);
    }

    @Test
    void damagedEntryThatIsAlreadyAppliedIsDiscarded() throws IOException {
        LogFixture fixture = new LogFixture(directory);
        fixture.commitEntries(100, 1);
        fixture.log.retainFrom(90);
        corruptEntry(10);

        assertThat(fixture.log.readBlocking(10, 1)).isEmpty();
        assertThat(fixture.log.getFirstSeqno()).isBetween(11L, 90L);
        assertThat(fixture.failures).isEmpty();
    }

    @Test
    void damagedEntryThatIsStillRequiredStopsTheNode() throws IOException {
        LogFixture fixture = new LogFixture(directory);
        fixture.commitEntries(100, 1);
        corruptEntry(10);

        assertThat(fixture.log.readBlocking(10, 1)).isEmpty();
        assertThat(fixture.failures.getFirst()).hasMessageContaining("entry 10 has a bad checksum");
        assertThat(readVerdict(directory)).isEqualTo(Verdict.DAMAGED);
    }

    @Test
    void noSyncCompletesAfterAFailedFsync() throws IOException {
        LogFixture fixture = new LogFixture(directory);
        fixture.commitEntries(3, 1);
        List<Long> syncedSeqnos = new ArrayList<>();
        for (int operationCount : new int[] {1, Integer.MAX_VALUE}) {
            directory.failAfter(operationCount);
            fixture.appendEntries(1, 1);
            fixture.log.sync(() -> syncedSeqnos.add(fixture.log.getLastSeqno()));
            fixture.runTasks();
        }

        assertThat(syncedSeqnos).isEmpty();
        assertThat(fixture.failures).hasSize(1);
        assertThat(fixture.log.getUnsyncedBytes()).isPositive();
    }

    private static Verdict readVerdict(LogDirectory directory) throws IOException {
        try (SegmentedLog log = new LogFixture(directory).log) {
            return log.getRecovery().verdict();
        }
    }

    private void corruptEntry(long seqno) {
        for (String name : directory.listFiles()) {
            int offset = Bytes.indexOf(
                    directory.getContent(name), LogFixture.createEntry(seqno, 1).payload());
            if (offset >= 0) {
                directory.getContent(name)[offset] ^= 1;
            }
        }
    }
}
