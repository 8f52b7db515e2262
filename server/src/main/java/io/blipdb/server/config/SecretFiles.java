package io.blipdb.server.config;

import com.google.common.base.CharMatcher;
import com.google.common.io.BaseEncoding;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;

/** Files that only their owner can access. */
public final class SecretFiles {
    private static final int SECRET_BYTES = 20;

    private SecretFiles() {}

    /** Returns random letters and digits, which need no quoting in a shell or URL. */
    public static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return BaseEncoding.base32().lowerCase().encode(bytes);
    }

    /** Replaces {@code file} with {@code content} and a line break. */
    public static void writeSecret(Path file, String content) throws IOException {
        DurableFiles.writePrivateFile(file, content + "\n");
    }

    /** Returns the content of {@code file} without its final line break. */
    public static String readSecret(Path file) throws IOException {
        checkOwnerOnly(file);
        return CharMatcher.anyOf("\r\n").trimTrailingFrom(Files.readString(file));
    }

    public static void checkOwnerOnly(Path file) throws IOException {
        String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        if (!permissions.endsWith("------")) {
            throw new IOException(
                    file + " holds a secret but has permissions " + permissions + "; run chmod 600 on it");
        }
    }
}
