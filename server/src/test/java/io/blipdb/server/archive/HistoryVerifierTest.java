package io.blipdb.server.archive;

import static io.blipdb.server.archive.ArchiveLayout.ENTRIES_SUFFIX;
import static io.blipdb.server.archive.ArchiveLayout.TIMES_SUFFIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.blipdb.group.log.LogEntry;
import io.blipdb.server.archive.HistoryVerifier.ClusterLog;
import io.blipdb.server.archive.HistoryVerifier.ResumePosition;
import io.blipdb.server.backup.MemoryObjectStore;
import io.blipdb.storage.Directories;
import io.blipdb.storage.Directories.FileOperation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 0 has archived the seqnos 1 to 10 of epoch 1, and a time mark. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class HistoryVerifierTest {
    private static final long CLUSTER_ID = 7;
    private static final ConcurrentSkipListMap<String, byte[]> OBJECTS = new ConcurrentSkipListMap<>();
    private static final Archive OBJECT_ARCHIVE =
            new ObjectArchive(new MemoryObjectStore(OBJECTS, () -> {}), "passphrase", OptionalInt.empty());

    /** Holds the entries from {@code firstSeqno} through {@code lastSeqno}, all of {@code epoch}. */
    private record FixedLog(long firstSeqno, long lastSeqno, long epoch) implements ClusterLog {
        @Override
        public long findCommittedSeqno() {
            return lastSeqno;
        }

        @Override
        public LogEntry findEntry(long seqno) {
            return new LogEntry(Math.max(seqno, firstSeqno), epoch, new byte[5]);
        }
    }

    @Parameter
    boolean usesObjects;

    @TempDir
    Path directory;

    private final Queue<FileOperation<?>> pollActions = new ArrayDeque<>();
    private final List<Long> gapSeqnos = new ArrayList<>();
    private Archive archive;
    private RecordWriter marks;

    @BeforeEach
    void writeArchive() throws IOException {
        OBJECTS.keySet().removeIf(key -> key.startsWith("archive/"));
        archive = usesObjects ? OBJECT_ARCHIVE : new DirectoryArchive(directory);
        ArchiveHistory history = archive.openHistory(CLUSTER_ID);
        writeEntries(history, 1, 10, 1);
        marks = ArchiveLayout.createFile(history, 1000, 0, TIMES_SUFFIX);
        var _ = writeMark();
    }

    @Test
    void memberResumesAfterItsLastEntryDespiteOneDelayedWrite() throws IOException {
        pollActions.add(this::writeMark);

        assertThat(findPosition(0, new FixedLog(1, 20, 1)).lastSeqno()).isEqualTo(10);
        assertThat(findPosition(1, new FixedLog(1, 20, 1)).lastSeqno()).isZero();
        assertThat(gapSeqnos).isEmpty();
    }

    @Test
    void pruningIsNotTakenForAnotherWriter() throws IOException {
        ArchiveHistory history = archive.openHistory(CLUSTER_ID);
        for (long startMillis : List.of(100L, 200L)) {
            marks = ArchiveLayout.createFile(history, startMillis, 0, TIMES_SUFFIX);
            var _ = writeMark();
            pollActions.add(this::deleteOldestMarks);
        }

        assertThat(findPosition(0, new FixedLog(1, 20, 1)).lastSeqno()).isEqualTo(10);
    }

    @Test
    void copyOfARunningClusterLeavesItsArchiveEvenIfThatLaterPauses() throws IOException {
        // The copy is behind the archive, differs from it, or was made at its last entry.
        for (ClusterLog log : List.of(new FixedLog(1, 5, 1), new FixedLog(1, 20, 2), new FixedLog(1, 20, 1))) {
            pollActions.addAll(List.of(this::writeMark, this::writeMark));
            HistoryVerifier verifier = createVerifier(0, log);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> verifier.findResumePosition(CLUSTER_ID))
                        .hasMessageContaining("another running cluster");
            }
        }
        assertThat(archive.listAbandonedArchives(CLUSTER_ID)).isEmpty();
    }

    @Test
    void memberWithoutFilesAbandonsThoseOfAnotherAndNoOpenFileAcceptsMore() throws IOException {
        ResumePosition position = findPosition(1, new FixedLog(1, 5, 2));

        assertThat(gapSeqnos).containsExactly(5L);
        assertThat(ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, ENTRIES_SUFFIX))
                .isEmpty();
        assertThatThrownBy(this::writeMark).isInstanceOf(ArchiveChangedException.class);
        position.history().checkCurrent();
    }

    @Test
    void slowerMemberKeepsTheHistoryThatTheFasterOneHasStarted() throws IOException {
        var log = new FixedLog(1, 5, 2);
        ArchiveHistory oldHistory = archive.openHistory(CLUSTER_ID);
        ArchiveHistory newHistory = findPosition(0, log).history();
        writeEntries(newHistory, 1, 5, 2);

        var _ = catchThrowable(oldHistory::abandonFiles);

        newHistory.checkCurrent();
        assertThat(findPosition(0, log).lastSeqno()).isEqualTo(5);
        assertThat(archive.listAbandonedArchives(CLUSTER_ID)).hasSize(1);
    }

    @Test
    void lastEntryThatNoLogHoldsIsAGapUnlessItsEpochContinues() throws IOException {
        assertThat(findPosition(0, new FixedLog(11, 20, 1)).lastSeqno()).isEqualTo(10);
        assertThat(gapSeqnos).isEmpty();

        assertThat(findPosition(0, new FixedLog(11, 20, 2)).lastSeqno()).isEqualTo(10);
        assertThat(gapSeqnos).containsExactly(10L);
    }

    @Test
    void onlyTheNewestFilesOfALongArchiveAreKeptInMemory() throws IOException {
        ArchiveHistory history = archive.openHistory(CLUSTER_ID);
        for (long seqno = 11; seqno <= 50; seqno++) {
            writeEntries(history, seqno, seqno, 1);
        }

        assertThat(NewestFiles.findFiles(archive, CLUSTER_ID, Long.MAX_VALUE).values())
                .singleElement()
                .satisfies(files -> assertThat(files).hasSize(NewestFiles.MAX_FILE_COUNT));
        assertThat(findPosition(0, new FixedLog(1, 50, 1)).lastSeqno()).isEqualTo(50);
        ArchivePruner.pruneArchive(archive, CLUSTER_ID, 47);
        assertThat(ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, ENTRIES_SUFFIX))
                .map(ArchiveLayout::parseNumber)
                .containsExactly(48L, 49L, 50L);
    }

    private ResumePosition findPosition(int memberId, ClusterLog log) throws IOException {
        return createVerifier(memberId, log).findResumePosition(CLUSTER_ID);
    }

    private HistoryVerifier createVerifier(int memberId, ClusterLog log) {
        Runnable pollDelay = () -> {
            if (!pollActions.isEmpty()) {
                Directories.executeUnchecked(pollActions.remove());
            }
        };
        return new HistoryVerifier(archive, memberId, log, pollDelay, gapSeqnos::add);
    }

    private int writeMark() throws IOException {
        marks.appendRecord(new TimeMark(1000, 10, 1001).encode());
        marks.syncFile();
        return marks.getSizeBytes();
    }

    private long deleteOldestMarks() throws IOException {
        return ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, TIMES_SUFFIX)
                .getFirst()
                .delete();
    }

    private static void writeEntries(ArchiveHistory history, long firstSeqno, long lastSeqno, long epoch)
            throws IOException {
        try (RecordWriter writer = ArchiveLayout.createFile(history, firstSeqno, 0, ENTRIES_SUFFIX)) {
            for (long seqno = firstSeqno; seqno <= lastSeqno; seqno++) {
                writer.appendRecord(ArchiveLayout.encodeEntry(new LogEntry(seqno, epoch, new byte[5])));
            }
            writer.syncFile();
        }
    }
}
