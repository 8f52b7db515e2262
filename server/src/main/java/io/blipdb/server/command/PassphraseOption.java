package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.backup.BackupCatalog;
import io.blipdb.server.backup.EncryptedObjects;
import io.blipdb.server.backup.Passphrases;
import io.blipdb.server.backup.S3ObjectStore;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --passphrase-file} option, and the backups in S3 that the passphrase opens. */
final class PassphraseOption {
    @Option(
            names = "--passphrase-file",
            paramLabel = "FILE",
            description = "The passphrase of the backups and archives in S3, in place of " + Passphrases.VARIABLE + ".")
    @Nullable
    Path file;

    BackupCatalog openCatalog(S3Prefix location) throws IOException {
        return new BackupCatalog(EncryptedObjects.openExisting(
                new S3ObjectStore(location, System.getenv()), Passphrases.readPassphrase(file)));
    }

    BackupCatalog openOrInitializeCatalog(S3Prefix location) throws IOException {
        return new BackupCatalog(EncryptedObjects.openOrInitialize(
                new S3ObjectStore(location, System.getenv()), Passphrases.readPassphrase(file)));
    }

    void checkAbsent() {
        checkArgument(file == null, "--passphrase-file needs an s3:// location; a directory is not encrypted");
    }
}
