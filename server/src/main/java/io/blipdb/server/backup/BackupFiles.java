package io.blipdb.server.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import io.blipdb.storage.Directories;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The open files of a local backup, for concurrent access by offset. They stay readable after they are deleted. */
public final class BackupFiles implements Closeable {
    private final Closer closer = Closer.create();
    private final Map<String, FileChannel> channels = new TreeMap<>();

    private BackupFiles(Collection<Path> files, OpenOption... options) throws IOException {
        try {
            for (Path file : files) {
                channels.put(file.getFileName().toString(), closer.register(FileChannel.open(file, options)));
            }
        } catch (IOException failure) {
            closer.close();
            throw failure;
        }
    }

    public static BackupFiles openFiles(Path directory) throws IOException {
        return new BackupFiles(Directories.listEntries(directory), READ);
    }

    static BackupFiles createFiles(Path directory, Set<String> fileNames) throws IOException {
        return new BackupFiles(fileNames.stream().map(directory::resolve).toList(), CREATE_NEW, WRITE);
    }

    Set<String> getFileNames() {
        return channels.keySet();
    }

    long getSizeBytes(String fileName) throws IOException {
        return getChannel(fileName).size();
    }

    /** Fills the remainder of {@code buffer}. */
    void readRange(String fileName, long offset, ByteBuffer buffer) throws IOException {
        long endOffset = offset + buffer.remaining();
        while (buffer.hasRemaining()) {
            if (getChannel(fileName).read(buffer, endOffset - buffer.remaining()) < 0) {
                throw new EOFException(fileName + " ends before offset " + endOffset);
            }
        }
    }

    /** Syncs {@code content}, so that the disk works during the download and not after it. */
    void writeRange(String fileName, long offset, byte[] content) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        while (buffer.hasRemaining()) {
            getChannel(fileName).write(buffer, offset + buffer.position());
        }
        getChannel(fileName).force(false);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private FileChannel getChannel(String fileName) {
        return Objects.requireNonNull(channels.get(fileName));
    }
}
