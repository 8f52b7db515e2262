package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Finds the passphrase of the backups and archives in S3. */
public final class Passphrases {
    public static final String VARIABLE = "BLIPDB_BACKUP_PASSPHRASE";

    private Passphrases() {}

    /** Returns the content of {@code file}, or without one the value of {@link #VARIABLE}. */
    public static String readPassphrase(@Nullable Path file) throws IOException {
        String passphrase = file == null ? System.getenv().getOrDefault(VARIABLE, "") : SecretFiles.readSecret(file);
        checkArgument(
                !passphrase.isBlank(),
                "S3 needs a passphrase in %s, or in the file of a command's --passphrase-file or a node's archive_passphrase_file",
                VARIABLE);
        return passphrase;
    }
}
