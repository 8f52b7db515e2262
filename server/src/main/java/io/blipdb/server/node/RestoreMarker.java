package io.blipdb.server.node;

import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file in the data directory that exists while a restore fills it, so that no node starts from a partial one. */
record RestoreMarker(Path dataDirectory) {
    boolean exists() {
        return Files.exists(getFile());
    }

    void create() throws IOException {
        DurableFiles.writeFile(getFile(), "");
    }

    void delete() throws IOException {
        DurableFiles.deletePath(getFile());
    }

    void checkAbsent() throws IOException {
        if (exists()) {
            throw new IOException(
                    "the restore into " + dataDirectory + " was interrupted; run `blipdb backup restore` again");
        }
    }

    private Path getFile() {
        return dataDirectory.resolve("restoring");
    }
}
