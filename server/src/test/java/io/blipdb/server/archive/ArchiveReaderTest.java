package io.blipdb.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.log.LogEntry;
import io.blipdb.server.archive.ArchiveReader.TimedSeqno;
import io.blipdb.server.backup.BackupPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveReaderTest {
    private static final long CLUSTER_ID = 7;

    @TempDir
    Path directory;

    private Archive archive;

    @BeforeEach
    void openArchive() {
        archive = new DirectoryArchive(directory);
    }

    @Test
    void gapIsAnErrorUntilAnotherMemberFillsIt() throws IOException {
        writeEntries(0, 1, 3);
        writeEntries(0, 6, 8);
        assertThatThrownBy(() -> readSeqnos(2, 7)).hasMessageContaining("has a gap after seqno 3");
        assertThatThrownBy(() -> readSeqnos(6, 9)).hasMessageContaining("after seqno 8");

        writeEntries(1, 1, 6);

        assertThat(readSeqnos(2, 7)).containsExactly(2L, 3L, 4L, 5L, 6L, 7L);
    }

    @Test
    void everyChangedByteAndEveryTruncationIsAnError() throws IOException {
        writeEntries(0, 1, 3);
        Path file = Path.of(ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, ArchiveLayout.ENTRIES_SUFFIX)
                .getFirst()
                .toString());
        byte[] original = Files.readAllBytes(file);
        for (int offset = 0; offset < original.length; offset++) {
            byte[] damaged = original.clone();
            damaged[offset] ^= 0x40;
            Files.write(file, damaged);
            assertThatThrownBy(() -> readSeqnos(1, 3)).hasMessageContaining(file + " is damaged");
            Files.write(file, Arrays.copyOf(original, offset));
            assertThatThrownBy(() -> readSeqnos(1, 3)).hasMessageContaining("cannot restore seqno 3");
        }
    }

    @Test
    void timeResolvesOnlyWhereTheMarksBoundIt() throws IOException {
        try (RecordWriter writer =
                ArchiveLayout.createFile(archive.openHistory(CLUSTER_ID), 0, 0, ArchiveLayout.TIMES_SUFFIX)) {
            for (TimeMark mark : List.of(
                    new TimeMark(1000, 10, 1005),
                    new TimeMark(1100, 20, 1105),
                    new TimeMark(9000, 30, 9005),
                    new TimeMark(20_000, 30, 20_005))) {
                writer.appendRecord(mark.encode());
            }
            writer.syncFile();
        }
        var reader = new ArchiveReader(List.of(archive), CLUSTER_ID);

        assertThat(reader.findSeqno(Instant.ofEpochMilli(1102)))
                .isEqualTo(new TimedSeqno(10, Instant.ofEpochMilli(1000)));
        assertThat(reader.findSeqno(Instant.ofEpochMilli(15_000)))
                .isEqualTo(new TimedSeqno(30, Instant.ofEpochMilli(15_000)));
        for (long millis : new long[] {500, 5000, 20_100}) {
            assertThatThrownBy(() -> reader.findSeqno(Instant.ofEpochMilli(millis)))
                    .hasMessageContaining("records no time");
        }
        assertThatThrownBy(() -> new ArchiveReader(List.of(archive), CLUSTER_ID + 1))
                .hasMessageContaining("no archive of the backup's cluster");
    }

    @Test
    void clockThatWasWrongAtAnotherTimeHasNoEffect() throws IOException {
        writeTimeMarks(0, 9_000_000, 1, 20);
        writeTimeMarks(0, 5_000_000, 101, 50);
        writeTimeMarks(0, 1_000_000, 201, 20);

        assertThat(findSeqno(5_002_050)).isEqualTo(121);
    }

    @Test
    void timeThatAClockPassedTwiceIsRefused() throws IOException {
        writeTimeMarks(0, 5_000_000, 101, 50);
        writeTimeMarks(0, 5_000_030, 201, 50);

        assertThatThrownBy(() -> findSeqno(5_002_050)).hasMessageContaining("a clock was wrong");
    }

    @Test
    void skewedClocksRestoreNothingThatOneOfThemCallsLater() throws IOException {
        writeTimeMarks(0, 5_000_000, 101, 50);
        writeTimeMarks(1, 4_999_500, 101, 50);

        assertThat(findSeqno(5_002_050)).isEqualTo(122);
    }

    @Test
    void pruningKeepsTheTimesThatFollowAForwardClockJump() throws IOException {
        writeTimeMarks(0, 9_000_000, 1, 20);
        writeTimeMarks(0, 5_000_000, 101, 50);

        ArchivePruner.pruneArchive(archive, CLUSTER_ID, 110);

        assertThat(findSeqno(5_002_050)).isEqualTo(121);
    }

    @Test
    void pruningKeepsWhatFollowsTheBackupAndEachMembersNewestFile() throws IOException {
        for (long resumeSeqno = 0; resumeSeqno < 9; resumeSeqno++) {
            writeEntries(0, 1, 3);
            writeEntries(0, 4, 6);
            writeEntries(0, 7, 9);
            writeEntries(1, 2, 2);

            ArchivePruner.pruneArchive(archive, CLUSTER_ID, resumeSeqno);

            assertThat(readSeqnos(resumeSeqno + 1, 9)).hasSize(9 - (int) resumeSeqno);
            assertThat(ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, ArchiveLayout.ENTRIES_SUFFIX))
                    .hasSize(4 - (int) resumeSeqno / 3);
        }
    }

    @Test
    void pruningKeepsEveryTimeThatTheBackupCanReach() throws IOException {
        for (long seqno : new long[] {10, 20, 30, 40}) {
            try (RecordWriter writer =
                    ArchiveLayout.createFile(archive.openHistory(CLUSTER_ID), seqno, 0, ArchiveLayout.TIMES_SUFFIX)) {
                writer.appendRecord(new TimeMark(seqno * 10, seqno, seqno * 10 + 1).encode());
                writer.syncFile();
            }
        }

        ArchivePruner.pruneArchive(archive, CLUSTER_ID, 30);

        assertThat(ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, ArchiveLayout.TIMES_SUFFIX))
                .map(ArchiveLayout::parseNumber)
                .containsExactly(20L, 30L, 40L);
    }

    @Test
    void archiveThatStartsAfterABackupContinuesItIfItSharesAnEntryWithTheAbandonedOne() throws IOException {
        writeEntries(0, 1, 9);
        var _ = archive.openHistory(CLUSTER_ID).abandonFiles();
        var history = new BackupHistory(new BackupPosition(CLUSTER_ID, 3, 1, null));
        try (RecordWriter writer =
                ArchiveLayout.createFile(archive.openHistory(CLUSTER_ID), 7, 0, ArchiveLayout.ENTRIES_SUFFIX)) {
            writer.appendRecord(ArchiveLayout.encodeEntry(new LogEntry(7, 2, new byte[5])));
            writer.syncFile();
        }
        assertThatThrownBy(() -> history.checkArchives(List.of(archive))).hasMessageContaining("another history");

        writeEntries(0, 5, 6);

        history.checkArchives(List.of(archive));
    }

    @Test
    void writeToADeletedFileIsNotReportedAsDurable() throws IOException {
        Path file = directory.resolve("file");
        try (var writer = FileRecordWriter.createFile(file)) {
            Files.delete(file);
            assertThatThrownBy(writer::syncFile).hasMessageContaining("deleted while it was written");
        }
    }

    /** Writes one file with a mark for every 100 ms, and one commit between two marks. */
    private void writeTimeMarks(int memberId, long firstMillis, long firstSeqno, int markCount) throws IOException {
        try (RecordWriter writer = ArchiveLayout.createFile(
                archive.openHistory(CLUSTER_ID), firstMillis, memberId, ArchiveLayout.TIMES_SUFFIX)) {
            for (long index = 0; index < markCount; index++) {
                long millis = firstMillis + 100 * index;
                writer.appendRecord(new TimeMark(millis, firstSeqno + index, millis + 5).encode());
            }
            writer.syncFile();
        }
    }

    private long findSeqno(long millis) throws IOException {
        return new ArchiveReader(List.of(archive), CLUSTER_ID)
                .findSeqno(Instant.ofEpochMilli(millis))
                .seqno();
    }

    private void writeEntries(int memberId, long firstSeqno, long lastSeqno) throws IOException {
        try (RecordWriter writer = ArchiveLayout.createFile(
                archive.openHistory(CLUSTER_ID), firstSeqno, memberId, ArchiveLayout.ENTRIES_SUFFIX)) {
            for (long seqno = firstSeqno; seqno <= lastSeqno; seqno++) {
                writer.appendRecord(ArchiveLayout.encodeEntry(new LogEntry(seqno, 1, new byte[5])));
            }
            writer.syncFile();
        }
    }

    private List<Long> readSeqnos(long firstSeqno, long lastSeqno) throws IOException {
        List<Long> seqnos = new ArrayList<>();
        new ArchiveReader(List.of(archive), CLUSTER_ID)
                .readEntries(firstSeqno, lastSeqno, entry -> seqnos.add(entry.seqno()));
        return seqnos;
    }
}
