package io.blipdb.server.archive;

import io.blipdb.storage.Directories;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/** Appends to a local file. */
final class FileRecordWriter extends RecordWriter {
    private final FileIdentity identity;
    private final FileOutputStream file;

    private FileRecordWriter(FileIdentity identity, FileOutputStream file) {
        super(new BufferedOutputStream(file, 1 << 16));
        this.identity = identity;
        this.file = file;
    }

    /** Replaces the file at {@code path}. */
    static RecordWriter createFile(Path path) throws IOException {
        var file = new FileOutputStream(path.toFile());
        try {
            Directories.syncPath(path.resolveSibling(""));
            return new FileRecordWriter(FileIdentity.readIdentity(path), file);
        } catch (IOException | RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    @Override
    void syncOutput() throws IOException {
        file.getFD().sync();
        identity.checkUnchanged();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
