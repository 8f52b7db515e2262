package io.blipdb.group.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A {@link LogDirectory} on the local file system. */
public final class FileSystemLogDirectory implements LogDirectory {
    private final Path path;
    private final Runnable spaceReleaser;

    public FileSystemLogDirectory(Path path) throws IOException {
        this(path, () -> {});
    }

    /**
     * Creates {@code path} and its missing parents durably.
     *
     * @param spaceReleaser runs before a failed write is repeated, once. A failed sync is never repeated.
     */
    public FileSystemLogDirectory(Path path, Runnable spaceReleaser) throws IOException {
        this.spaceReleaser = spaceReleaser;
        this.path = path.toAbsolutePath();
        createDirectory(this.path);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public LogFile openFile(String name) throws IOException {
        return new ChannelFile(
                executeWrite(spaceReleaser, () -> FileChannel.open(path.resolve(name), CREATE, READ, WRITE)),
                spaceReleaser);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(path.resolve(name));
    }

    @Override
    public void sync() throws IOException {
        syncDirectory(path);
    }

    /** Combines the inode number, which is reused, with the birth time. The device number may change at a reboot. */
    @Override
    public long getFileIdentity(String name) throws IOException {
        Path file = path.resolve(name);
        long birthNanos = Files.readAttributes(file, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.NANOSECONDS);
        long inodeNumber = (Long) Files.getAttribute(file, "unix:ino");
        return Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(inodeNumber)
                .putLong(birthNanos)
                .hash()
                .asLong();
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private static void createDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        Files.createDirectories(directory);
        // An ancestor that another component has just created is not durable either.
        for (Path parent = directory.getParent();
                parent != null && Files.isWritable(parent);
                parent = parent.getParent()) {
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private static <T> T executeWrite(Runnable spaceReleaser, Write<T> write) throws IOException {
        try {
            return write.execute();
        } catch (IOException _) {
            spaceReleaser.run();
            return write.execute();
        }
    }

    private interface Write<T> {
        T execute() throws IOException;
    }

    private record ChannelFile(FileChannel channel, Runnable spaceReleaser) implements LogFile {
        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long offset, ByteBuffer target) throws IOException {
            long baseOffset = offset - target.position();
            int readBytes = 0;
            while (target.hasRemaining() && readBytes >= 0) {
                readBytes = channel.read(target, baseOffset + target.position());
            }
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            long baseOffset = offset - source.position();
            while (source.hasRemaining()) {
                var _ = executeWrite(spaceReleaser, () -> channel.write(source, baseOffset + source.position()));
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
