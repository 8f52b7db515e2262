package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.backup.BackupCatalog;
import io.blipdb.server.backup.BackupLocation.S3Prefix;
import io.blipdb.server.backup.EncryptedObjects;
import io.blipdb.server.backup.S3ObjectStore;
import io.blipdb.server.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --passphrase-file} option, and the backups in S3 that the passphrase opens. */
final class PassphraseOption {
    private static final String VARIABLE = "BLIPDB_BACKUP_PASSPHRASE";

    @Option(
            names = "--passphrase-file",
            paramLabel = "FILE",
            description = "The passphrase of the backups in S3, in place of " + VARIABLE + ".")
    @Nullable
    Path file;

    BackupCatalog openCatalog(S3Prefix location) throws IOException {
        return new BackupCatalog(
                EncryptedObjects.openExisting(new S3ObjectStore(location, System.getenv()), readPassphrase()));
    }

    BackupCatalog openOrInitializeCatalog(S3Prefix location) throws IOException {
        return new BackupCatalog(
                EncryptedObjects.openOrInitialize(new S3ObjectStore(location, System.getenv()), readPassphrase()));
    }

    void checkAbsent() {
        checkArgument(file == null, "--passphrase-file needs an s3:// location; a directory is not encrypted");
    }

    private String readPassphrase() throws IOException {
        String passphrase = file == null ? System.getenv().getOrDefault(VARIABLE, "") : SecretFiles.readSecret(file);
        checkArgument(!passphrase.isBlank(), "backups in S3 need a passphrase in %s or --passphrase-file", VARIABLE);
        return passphrase;
    }
}
