package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.log.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the log of one cluster from the archives of one or more of its nodes, which fill each other's gaps. */
public final class ArchiveReader {
    /** A point in the log that includes every commit acknowledged before {@code completeUntil}. */
    public record TimedSeqno(long seqno, Instant completeUntil) {}

    private final List<Archive> archives;
    private final long clusterId;

    public ArchiveReader(List<Archive> archives, long clusterId) throws IOException {
        for (Archive archive : archives) {
            ArchiveLayout.checkCluster(archive, clusterId);
        }
        this.archives = archives;
        this.clusterId = clusterId;
    }

    /** Returns the last known point before which nothing was committed after {@code time}. */
    public TimedSeqno findSeqno(Instant time) throws IOException {
        return new TimeResolver(time)
                .findSeqno(ArchiveLayout.listFiles(archives, clusterId, ArchiveLayout.TIMES_SUFFIX));
    }

    /** Passes the entries from {@code firstSeqno} through {@code lastSeqno} in order, or throws at a missing one. */
    public void readEntries(long firstSeqno, long lastSeqno, Consumer<LogEntry> consumer) throws IOException {
        NavigableMap<Long, Deque<ArchiveFile>> unreadFiles = new TreeMap<>();
        Consumer<ArchiveFile> addFile = file -> unreadFiles
                .computeIfAbsent(ArchiveLayout.parseNumber(file), _ -> new ArrayDeque<>(1))
                .add(file);
        for (Archive archive : archives) {
            var earlierFiles = new NewestFiles();
            ArchiveLayout.scanFiles(archive, clusterId, ArchiveLayout.ENTRIES_SUFFIX, file -> {
                long number = ArchiveLayout.parseNumber(file);
                if (number <= firstSeqno) {
                    earlierFiles.addFile(file);
                } else if (number <= lastSeqno || unreadFiles.higherKey(lastSeqno) == null) {
                    // One file after the range tells a gap from the end of the archive.
                    addFile.accept(file);
                }
            });
            earlierFiles.getFilesByMember().values().forEach(files -> files.forEach(addFile));
        }
        long nextSeqno = firstSeqno;
        String damage = "";
        while (nextSeqno <= lastSeqno) {
            // The file that starts last is tried first, so older ones are read only after a gap or damage.
            Map.Entry<Long, Deque<ArchiveFile>> candidates = unreadFiles.floorEntry(nextSeqno);
            checkArgument(
                    candidates != null,
                    "the archive %s seqno %s%s, so it cannot restore seqno %s",
                    unreadFiles.isEmpty() ? "ends after" : "has a gap after",
                    nextSeqno - 1,
                    damage,
                    lastSeqno);
            ArchiveFile file = candidates.getValue().removeLast();
            unreadFiles.computeIfPresent(candidates.getKey(), (_, files) -> files.isEmpty() ? null : files);
            try (var reader = file.openReader()) {
                long seqno = ArchiveLayout.parseNumber(file);
                for (; nextSeqno <= lastSeqno; seqno++) {
                    ByteBuffer record = reader.readRecord();
                    LogEntry entry = record == null ? null : ArchiveLayout.decodeEntry(record);
                    if (entry == null || entry.seqno() != seqno) {
                        if (entry != null || reader.hasRemainingBytes()) {
                            damage = " (%s is damaged at seqno %d)".formatted(file, seqno);
                        }
                        break;
                    }
                    if (seqno == nextSeqno) {
                        consumer.accept(entry);
                        nextSeqno++;
                        damage = "";
                    }
                }
            }
        }
    }
}
