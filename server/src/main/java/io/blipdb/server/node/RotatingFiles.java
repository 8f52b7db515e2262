package io.blipdb.server.node;

import static java.nio.file.StandardOpenOption.WRITE;

import io.blipdb.sql.audit.LineSink;
import io.blipdb.storage.Directories;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files {@code PREFIX-NUMBER.jsonl}, of which the oldest are deleted to stay within a budget. Each process starts a new
 * one, so a line that a crash has cut is the last of its file.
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
        Pattern namePattern = Pattern.compile(prefix + "\\d{9}" + Pattern.quote(SUFFIX));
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
            long sizeBytes = Files.size(file);
            totalBytes += sizeBytes;
            if (totalBytes > budgetBytes || sizeBytes == 0) {
                Files.delete(file);
            }
        }
        Path path = directory.resolve(String.format(Locale.ROOT, "%s%09d%s", prefix, ++lastNumber, SUFFIX));
        // The group may be that of a log shipper.
        Files.createFile(path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
        Directories.syncDirectory(directory);
        currentBytes = 0;
        return new OpenFile(path, FileChannel.open(path, WRITE));
    }
}
