package io.blipdb.server.node;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.blipdb.sql.audit.LineSink;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files {@code PREFIX-NUMBER.jsonl}, of which the oldest are deleted to stay within a budget. Each process starts a new
 * one, so a line that a crash has cut is the last of its file. NUMBER increases, and is at least the time in microseconds,
 * so that a name does not recur after all files have been moved away.
 */
final class RotatingFiles implements LineSink {
    private static final int FILES_PER_BUDGET = 8;
    private static final String SUFFIX = ".jsonl";

    private record OpenFile(Path path, FileChannel channel) {}

    private final Path directory;
    private final String prefix;
    private final long budgetBytes;
    private final long maxFileBytes;
    private @Nullable OpenFile current;
    private long currentBytes;
    private long lastNumber;

    RotatingFiles(Path directory, String prefix, long budgetBytes) {
        this.directory = directory;
        this.prefix = prefix + "-";
        this.budgetBytes = budgetBytes;
        maxFileBytes = budgetBytes / FILES_PER_BUDGET;
    }

    @Override
    public void appendLine(byte[] line) throws IOException {
        // An operator may have moved or deleted the file.
        if (current == null || currentBytes + line.length > maxFileBytes || !Files.exists(current.path())) {
            close();
            current = createFile();
        }
        FileChannel channel = current.channel();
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

    @Override
    public void syncLines() throws IOException {
        if (current != null) {
            current.channel().force(false);
        }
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

    private OpenFile createFile() throws IOException {
        if (!Files.isDirectory(directory)) {
            DurableFiles.createPrivateDirectory(directory);
        }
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
        // The group may be that of a log shipper.
        FileChannel channel = FileChannel.open(
                path,
                Set.of(CREATE_NEW, WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
        try {
            Directories.syncPath(directory);
        } catch (UncheckedIOException failure) {
            channel.close();
            throw failure.getCause();
        }
        currentBytes = 0;
        return new OpenFile(path, channel);
    }
}
