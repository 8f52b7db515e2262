package io.blipdb.binlog.changestream;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import io.blipdb.binlog.changestream.format.EventBuffer;
import io.blipdb.binlog.changestream.format.EventWriter;
import io.blipdb.binlog.changestream.format.LogIdentity;
import io.blipdb.replication.DiskBudget;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The consecutive files of one log on this node. One thread appends; any may sync, purge and list. */
final class LogFiles implements Closeable {
    /** Below this share of free space the store warns, and its data has priority over the log. */
    private static final int VOLUME_BYTES_PER_MIN_FREE_BYTE = 10;

    private static final int VOLUME_BYTES_PER_DEFAULT_LOG_BYTE = 20;

    /** A write goes through a direct buffer of its size, which the thread keeps. */
    private static final int MAX_WRITE_BYTES = 1 << 20;

    private final Path directory;
    private final LogIdentity identity;
    private final List<LogFile> files = new ArrayList<>();
    /** The last is open for appending. The others await their final sync. */
    private final Deque<FileChannel> channels = new ConcurrentLinkedDeque<>();

    private final Object syncLock = new Object();
    private @Nullable FileChannel syncedChannel;
    private volatile @Nullable IOException syncFailure;

    /** Keeps the files that lead to {@code end} without a gap, up to there, and deletes all others. */
    LogFiles(Path directory, LogIdentity identity, LogPosition end, long fileEpochSecond) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.identity = identity;
        List<LogFile> foundFiles = new ArrayList<>();
        for (Path path : MoreFiles.listFiles(directory)) {
            LogFile file = LogFile.readFile(path, identity);
            if (file == null) {
                Files.delete(path);
            } else {
                foundFiles.add(file);
            }
        }
        foundFiles.sort(Comparator.comparingInt(LogFile::getNumber));
        for (LogFile file : foundFiles.reversed()) {
            boolean isUsable = files.isEmpty()
                    ? file.getNumber() == end.fileNumber()
                            && file.start().offset() <= end.offset()
                            && end.offset() <= file.endOffset()
                    : files.getFirst().isWhole()
                            && file.getNumber() == files.getFirst().getNumber() - 1;
            if (isUsable) {
                files.addFirst(files.isEmpty() ? file.withEndOffset(end.offset()) : file);
            } else {
                Files.delete(file.path());
            }
        }
        try {
            if (files.isEmpty()) {
                createFile(end, fileEpochSecond);
            } else {
                long sizeBytes = files.getLast().getSizeBytes();
                channels.add(FileChannel.open(files.getLast().path(), WRITE));
                channels.getLast().truncate(sizeBytes).position(sizeBytes);
            }
        } catch (IOException failure) {
            closeChannels();
            throw failure;
        }
    }

    static void deleteAllFiles(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            for (Path path : MoreFiles.listFiles(directory)) {
                // A consumer that has the file open would keep its space.
                FileChannel.open(path, WRITE, TRUNCATE_EXISTING).close();
                Files.delete(path);
            }
        }
    }

    /** Makes later appends go to a new file. */
    void createFile(LogPosition start, long epochSecond) throws IOException {
        var header = new EventBuffer();
        var events = new EventWriter(header, identity);
        events.setEpochSecond(epochSecond);
        events.writeFileHeader(start.transactionNumber());
        LogFile file = LogFile.of(directory, identity, start);
        channels.add(FileChannel.open(file.path(), CREATE_NEW, WRITE));
        appendBytes(header.getContents());
        synchronized (this) {
            files.add(file);
        }
    }

    void appendBytes(ByteBuffer bytes) throws IOException {
        checkSynced();
        for (int offset = 0; offset < bytes.limit(); ) {
            reserveSpace();
            offset += channels.getLast().write(bytes.slice(offset, Math.min(MAX_WRITE_BYTES, bytes.limit() - offset)));
        }
    }

    /** Lets consumers read the last file up to {@code offset}. */
    synchronized void setEndOffset(long offset) {
        files.add(files.removeLast().withEndOffset(offset));
    }

    synchronized List<LogFile> listFiles() {
        return ImmutableList.copyOf(files);
    }

    synchronized LogFile getFirstFile() {
        return files.getFirst();
    }

    synchronized LogFile getLastFile() {
        return files.getLast();
    }

    synchronized @Nullable LogFile findFile(int number) {
        int index = number - files.getFirst().getNumber();
        return index >= 0 && index < files.size() ? files.get(index) : null;
    }

    synchronized long getSizeBytes() {
        return files.stream().mapToLong(LogFile::getSizeBytes).sum();
    }

    /** Makes all earlier appends durable. After a failure it always fails, since a second fsync may write nothing. */
    void syncFiles() throws IOException {
        synchronized (syncLock) {
            try {
                if (syncFailure == null) {
                    forceChannels(List.copyOf(channels));
                }
            } catch (IOException failure) {
                syncFailure = failure;
            }
            checkSynced();
        }
    }

    /** Deletes the oldest files while a limit is exceeded, but never the last. A limit of zero is the default. */
    void purgeFiles(long maxSizeBytes, Duration maxAge) throws IOException {
        long volumeBytes = directory.toFile().getTotalSpace();
        long limitBytes = maxSizeBytes == 0 ? volumeBytes / VOLUME_BYTES_PER_DEFAULT_LOG_BYTE : maxSizeBytes;
        for (LogFile oldest = getFirstFile(); oldest.getNumber() < getLastFile().getNumber(); oldest = getFirstFile()) {
            boolean isExpired = maxAge.isPositive()
                    && Files.getLastModifiedTime(oldest.path())
                            .toInstant()
                            .plus(maxAge)
                            .isBefore(Instant.now());
            if (!isExpired
                    && getSizeBytes() <= limitBytes
                    && directory.toFile().getUsableSpace() >= volumeBytes / VOLUME_BYTES_PER_MIN_FREE_BYTE) {
                return;
            }
            synchronized (this) {
                files.remove(oldest);
            }
            Files.deleteIfExists(oldest.path());
        }
    }

    /** Syncs first, so that a flush which has captured a position still finds it durable. */
    @Override
    public void close() throws IOException {
        synchronized (syncLock) {
            try {
                syncFiles();
            } finally {
                closeChannels();
            }
        }
    }

    /** Closes the files without a sync. */
    void closeChannels() throws IOException {
        synchronized (syncLock) {
            while (!channels.isEmpty()) {
                channels.removeFirst().close();
            }
        }
    }

    private void checkSynced() throws IOException {
        if (syncFailure != null) {
            throw new IOException("Cannot sync the binary log in " + directory, syncFailure);
        }
    }

    /** Purges old files if the log lacks space for the next write, and throws if that is not enough. */
    private void reserveSpace() throws IOException {
        if (!hasSpace(directory)) {
            if (!listFiles().isEmpty()) {
                purgeFiles(Long.MAX_VALUE, Duration.ZERO);
            }
            if (!hasSpace(directory)) {
                throw new IOException(
                        "only " + (directory.toFile().getUsableSpace() >> 20) + " MiB of disk space are free");
            }
        }
    }

    /**
     * Returns whether the log in {@code directory} may grow by one write. Compaction uses part of the volume's reserve
     * for a while, so within that the log may keep as much as remains free.
     */
    static boolean hasSpace(Path directory) {
        File volume = directory.toFile();
        long reservedBytes = DiskBudget.computeMarginBytes(volume.getTotalSpace());
        long remainingBytes = volume.getUsableSpace() - MAX_WRITE_BYTES;
        return remainingBytes >= reservedBytes
                || remainingBytes
                        >= Stream.ofNullable(volume.listFiles())
                                .flatMap(Stream::of)
                                .mapToLong(File::length)
                                .sum();
    }

    @SuppressWarnings("ReferenceEquality")
    private void forceChannels(List<FileChannel> openChannels) throws IOException {
        for (FileChannel channel : openChannels) {
            channel.force(false);
            if (channel != openChannels.getLast()) {
                channels.removeFirst().close();
            } else if (channel != syncedChannel) {
                try (FileChannel directoryChannel = FileChannel.open(directory)) {
                    directoryChannel.force(true);
                }
                syncedChannel = channel;
            }
        }
    }
}
