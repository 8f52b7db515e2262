package io.blipdb.server.node;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.blipdb.sql.audit.LineSink;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import io.blipdb.storage.LinuxFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files {@code PREFIX-NUMBER.jsonl}, of which the oldest are deleted to stay within a budget. Each process starts a new
 * one, so a line that a crash has cut is the last of its file. NUMBER increases, and is at least the time in microseconds,
 * so that a name does not recur after all files have been moved away.
 *
 * <p>A reserve is an empty file {@code .PREFIX-reserve-INDEX} with allocated blocks. If a line cannot be written, a reserve is
 * renamed to be the next file, which needs no free block or inode and which no other writer on the volume can take.
 */
final class RotatingFiles implements LineSink {
    private static final int FILES_PER_BUDGET = 8;
    private static final String SUFFIX = ".jsonl";
    private static final long RESERVE_BYTES = 256 << 10;

    /** A restart or a moved file on a full volume takes another reserve. */
    private static final int RESERVE_COUNT = 4;

    /** The group may be that of a log shipper. */
    private static final FileAttribute<?> PERMISSIONS =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----"));

    private static final Logger LOGGER = LoggerFactory.getLogger(RotatingFiles.class);

    private record OpenFile(Path path, FileChannel channel) {}

    private final Path directory;
    private final String prefix;
    private final long budgetBytes;
    private final long maxFileBytes;
    private final List<Path> reserves;
    private @Nullable OpenFile current;
    private long currentBytes;
    private long lastNumber;

    RotatingFiles(Path directory, String prefix, long budgetBytes, boolean hasReserves) {
        this.directory = directory;
        this.prefix = prefix + "-";
        this.budgetBytes = budgetBytes;
        maxFileBytes = budgetBytes / FILES_PER_BUDGET;
        reserves = IntStream.range(0, hasReserves ? RESERVE_COUNT : 0)
                .mapToObj(index -> directory.resolve("." + prefix + "-reserve-" + index))
                .toList();
    }

    @Override
    public void reserveSpace() {
        try {
            for (Path reserve : reserves) {
                if (!Files.exists(reserve)) {
                    createDirectory();
                    Files.createFile(reserve, PERMISSIONS);
                }
                LinuxFiles.reserveBlocks(reserve, RESERVE_BYTES);
            }
        } catch (IOException failure) {
            // This is expected on a full volume, and the next sync tries again.
            LOGGER.debug("Cannot reserve space for {}: {}", this, failure.toString());
        }
    }

    @Override
    public void appendLine(byte[] line) throws IOException {
        // An operator may have moved or deleted the file.
        if (current != null && (currentBytes + line.length > maxFileBytes || !Files.exists(current.path()))) {
            close();
        }
        try {
            writeLine(current == null ? startFile(null) : current.channel(), line);
        } catch (IOException failure) {
            appendToReserve(line, failure);
        }
    }

    @Override
    public void syncLines() throws IOException {
        if (current != null) {
            current.channel().force(false);
        }
        reserveSpace();
    }

    @Override
    public void close() throws IOException {
        OpenFile closed = current;
        current = null;
        if (closed != null) {
            try (FileChannel channel = closed.channel()) {
                channel.force(false);
            }
        }
    }

    @Override
    public String toString() {
        return directory.resolve(prefix + "*" + SUFFIX).toString();
    }

    /** Throws {@code failure} if no reserve takes {@code line}. */
    private void appendToReserve(byte[] line, IOException failure) throws IOException {
        for (Path reserve : reserves) {
            if (Files.exists(reserve)) {
                // An error of this sync concerns the earlier lines, so no reserve makes up for it.
                close();
                try {
                    writeLine(startFile(reserve), line);
                    return;
                } catch (IOException reserveFailure) {
                    failure.addSuppressed(reserveFailure);
                }
            }
        }
        throw failure;
    }

    private void writeLine(FileChannel channel, byte[] line) throws IOException {
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(line); buffer.hasRemaining(); ) {
                channel.write(buffer, currentBytes + buffer.position());
            }
        } catch (IOException failure) {
            channel.truncate(currentBytes);
            throw failure;
        }
        currentBytes += line.length;
    }

    private void createDirectory() throws IOException {
        if (!Files.isDirectory(directory)) {
            DurableFiles.createPrivateDirectory(directory);
        }
    }

    /** Makes {@code reserve} the current file, or a new one if that is null. */
    private FileChannel startFile(@Nullable Path reserve) throws IOException {
        createDirectory();
        Pattern namePattern = Pattern.compile(prefix + "\\d{16}" + Pattern.quote(SUFFIX));
        List<Path> files = Directories.listEntries(directory).stream()
                .filter(file ->
                        namePattern.matcher(file.getFileName().toString()).matches())
                .sorted()
                .toList();
        long totalBytes = maxFileBytes;
        for (Path file : files.reversed()) {
            String name = file.getFileName().toString();
            lastNumber =
                    Math.max(lastNumber, Long.parseLong(name, prefix.length(), name.length() - SUFFIX.length(), 10));
            // Unlike Files.size, this returns 0 for a file that has been moved since the listing.
            long sizeBytes = file.toFile().length();
            totalBytes += sizeBytes;
            if (totalBytes > budgetBytes || sizeBytes == 0) {
                Files.deleteIfExists(file);
            }
        }
        lastNumber = Math.max(lastNumber + 1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        Path path = directory.resolve(String.format(Locale.ROOT, "%s%016d%s", prefix, lastNumber, SUFFIX));
        FileChannel channel = reserve == null
                ? FileChannel.open(path, Set.of(CREATE_NEW, WRITE), PERMISSIONS)
                : FileChannel.open(Files.move(reserve, path), WRITE);
        try {
            Directories.syncPath(directory);
        } catch (UncheckedIOException failure) {
            channel.close();
            throw failure.getCause();
        }
        currentBytes = 0;
        current = new OpenFile(path, channel);
        return channel;
    }
}
