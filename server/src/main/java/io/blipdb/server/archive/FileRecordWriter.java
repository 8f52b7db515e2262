package io.blipdb.server.archive;

import io.blipdb.storage.Directories;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Appends to a local file. */
final class FileRecordWriter extends RecordWriter {
    private final Path path;
    private final FileOutputStream file;

    private FileRecordWriter(Path path, FileOutputStream file) {
        super(new BufferedOutputStream(file, 1 << 16));
        this.path = path;
        this.file = file;
    }

    /** Replaces the file at {@code path}. */
    static RecordWriter createFile(Path path) throws IOException {
        var file = new FileOutputStream(path.toFile());
        try {
            Directories.syncPath(path.resolveSibling(""));
        } catch (RuntimeException failure) {
            file.close();
            throw failure;
        }
        return new FileRecordWriter(path, file);
    }

    @Override
    void syncOutput() throws IOException {
        file.getFD().sync();
        if (!Files.exists(path)) {
            throw new NoSuchFileException(path.toString(), null, "deleted while it was written; take a new backup");
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
