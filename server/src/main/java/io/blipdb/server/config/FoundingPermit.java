package io.blipdb.server.config;

import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;

/**
 * The file beside a node's configuration that lets it found the cluster. Operators copy the directory to replacement
 * machines, where empty disks must not found a second cluster, so the permit expires, and is deleted as soon as the
 * cluster is known to exist.
 */
public record FoundingPermit(Path memberDirectory) {
    private static final Duration VALIDITY = Duration.ofDays(1);

    public Path getFile() {
        return memberDirectory.resolve("founding-permit");
    }

    void issue(Instant now) throws IOException {
        Instant expiry = now.plus(VALIDITY).truncatedTo(ChronoUnit.SECONDS);
        DurableFiles.writeFile(getFile(), expiry + "\n");
    }

    public boolean isValidAt(Instant now) throws IOException {
        try {
            return now.isBefore(Instant.parse(Files.readString(getFile()).strip()));
        } catch (NoSuchFileException | DateTimeParseException e) {
            return false;
        }
    }

    public void revoke() throws IOException {
        DurableFiles.deletePath(getFile());
    }
}
