package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;

/** The credentials that lie beside a node's configuration file. */
public record CredentialFiles(Path directory) {
    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertificateFile() {
        return directory.resolve("node.pem");
    }

    public Path getKeyFile() {
        return directory.resolve("node.key");
    }

    public Path getRootPasswordFile() {
        return directory.resolve("root-password");
    }

    /** Returns the password that {@code root} has until {@code ALTER USER} changes it. */
    public String readRootPassword() throws IOException {
        String password = SecretFiles.readSecret(getRootPasswordFile());
        checkArgument(!password.isEmpty(), "%s must not be empty", getRootPasswordFile());
        return password;
    }
}
