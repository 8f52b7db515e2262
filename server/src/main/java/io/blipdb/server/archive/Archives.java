package io.blipdb.server.archive;

import io.blipdb.server.backup.Passphrases;
import io.blipdb.server.backup.S3Environment;
import io.blipdb.server.backup.S3ObjectStore;
import io.blipdb.server.config.BackupLocation;
import io.blipdb.server.config.BackupLocation.Directory;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import io.blipdb.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the {@link Archive} at a location. */
public final class Archives {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archives.class);
    private static final Pattern ABANDONED_ARCHIVE =
            Pattern.compile("(.+)/" + ArchiveLayout.ABANDONED_PREFIX + "(\\d{1,9})");

    private Archives() {}

    /** Returns the archive that {@code config} sets, if any. */
    public static Optional<Archive> openConfiguredArchive(NodeConfig config) throws IOException {
        if (config.archiveLocation().orElse(null) instanceof S3Prefix
                && new S3Environment(System.getenv()).hasFixedSessionToken()) {
            LOGGER.warn(
                    "The archive stops when AWS_SESSION_TOKEN expires; renew temporary credentials in AWS_SHARED_CREDENTIALS_FILE instead");
        }
        return config.archiveLocation().isEmpty()
                ? Optional.empty()
                : Optional.of(openArchive(
                        config.archiveLocation().get(),
                        config.archivePassphraseFile().orElse(null)));
    }

    /** Throws if S3 lacks its credentials or passphrase, but sends no request. */
    public static Archive openArchive(BackupLocation location, @Nullable Path passphraseFile) throws IOException {
        return switch (location) {
            case Directory(Path directory) -> new DirectoryArchive(directory);
            case S3Prefix(String bucket, String prefix) -> {
                Matcher abandoned = ABANDONED_ARCHIVE.matcher(prefix);
                yield new ObjectArchive(
                        new S3ObjectStore(
                                new S3Prefix(bucket, abandoned.matches() ? abandoned.group(1) : prefix),
                                System.getenv()),
                        Passphrases.readPassphrase(passphraseFile),
                        abandoned.matches()
                                ? OptionalInt.of(Integer.parseInt(abandoned.group(2)))
                                : OptionalInt.empty());
            }
        };
    }
}
