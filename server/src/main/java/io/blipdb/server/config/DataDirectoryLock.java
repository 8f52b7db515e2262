package io.blipdb.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.blipdb.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * Gives one process a data directory, and tells other processes which one. Byte 0 of the file is the mutual exclusion.
 * Byte 1 is locked once the pid is written, and is what others test, so a test never makes a start fail.
 */
public final class DataDirectoryLock implements Closeable {
    private static final String FILE_NAME = "blipdb.pid";

    private final FileChannel channel;

    private DataDirectoryLock(FileChannel channel) {
        this.channel = channel;
    }

    /** Creates {@code dataDirectory} if needed and locks it. */
    public static DataDirectoryLock acquire(Path dataDirectory) throws IOException {
        DurableFiles.createPrivateDirectory(dataDirectory);
        FileChannel channel =
                FileChannel.open(dataDirectory.resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock(0, 1, false) == null) {
            channel.close();
            throw new IOException("data directory " + dataDirectory + " is in use by a running node");
        }
        channel.truncate(0).write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(UTF_8)));
        channel.lock(1, 1, false);
        return new DataDirectoryLock(channel);
    }

    /** Returns the process that holds the lock. That process must not call this, since closing a file unlocks it. */
    public static synchronized Optional<ProcessHandle> findOwner(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        try (FileChannel probe = FileChannel.open(file, StandardOpenOption.READ)) {
            return probe.tryLock(1, 1, true) != null
                    ? Optional.empty()
                    : Optional.ofNullable(Longs.tryParse(Files.readString(file).strip()))
                            .flatMap(ProcessHandle::of);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
