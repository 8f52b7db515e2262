package io.blipdb.server.archive;

import io.blipdb.storage.Directories;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Writes a file of records, each with its length and CRC-32C. */
final class RecordWriter implements Closeable {
    private final Path path;
    private final FileOutputStream file;
    private final DataOutputStream output;

    /** Replaces the file at {@code path}. */
    RecordWriter(Path path) throws IOException {
        this.path = path;
        file = new FileOutputStream(path.toFile());
        output = new DataOutputStream(new BufferedOutputStream(file, 1 << 16));
        try {
            Directories.syncPath(path.resolveSibling(""));
        } catch (RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    static int computeChecksum(byte[] record) {
        var checksum = new CRC32C();
        checksum.update(record);
        return (int) checksum.getValue();
    }

    void appendRecord(byte[] record) throws IOException {
        output.writeInt(record.length);
        output.writeInt(computeChecksum(record));
        output.write(record);
    }

    void syncFile() throws IOException {
        output.flush();
        file.getFD().sync();
        if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString(), null, "deleted while it was written; take a new backup");
        }
    }

    int getSizeBytes() {
        return output.size();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
