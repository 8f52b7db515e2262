package io.blipdb.server.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** The device and inode that {@code path} led to. */
record FileIdentity(Path path, Object fileKey) {
    static FileIdentity readIdentity(Path path) throws IOException {
        return new FileIdentity(
                path, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    }

    void checkUnchanged() throws IOException {
        try {
            if (!equals(readIdentity(path))) {
                throw new ArchiveChangedException(path + " was replaced while it was written");
            }
        } catch (NoSuchFileException _) {
            throw new ArchiveChangedException(path + " was moved or deleted while it was written");
        }
    }
}
