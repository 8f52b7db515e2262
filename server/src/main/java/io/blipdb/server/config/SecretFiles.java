package io.blipdb.server.config;

import com.google.common.base.CharMatcher;
import com.google.common.io.BaseEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;

/** Files and directories that only their owner can access. */
public final class SecretFiles {
    private static final int SECRET_BYTES = 20;

    private SecretFiles() {}

    /** Returns random letters and digits, which need no quoting in a shell or URL. */
    public static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return BaseEncoding.base32().lowerCase().encode(bytes);
    }

    /** Creates {@code directory} unless it exists. Missing parents get default permissions. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory);
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        }
    }

    /** Replaces {@code file} atomically. At no time is the content readable by others. */
    public static void writeSecret(Path file, String content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(temporaryFile, content + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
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
