package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.transport.tcp.PeerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The credentials that lie beside a configuration file. {@code baseName} is that of the certificate and the key. */
public record CredentialFiles(Path directory, String baseName) {
    private static final int MIN_ENCRYPTION_KEY_LENGTH = 32;

    /** Names the files of a node. */
    public CredentialFiles(Path directory) {
        this(directory, "node");
    }

    static CredentialFiles ofRouter(Path directory) {
        return new CredentialFiles(directory, "router");
    }

    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertificateFile() {
        return directory.resolve(baseName + ".pem");
    }

    public Path getKeyFile() {
        return directory.resolve(baseName + ".key");
    }

    public Path getRootPasswordFile() {
        return directory.resolve("root-password");
    }

    public Path getEncryptionKeyFile() {
        return directory.resolve("encryption.key");
    }

    /** Returns the secret that all members share. A configuration of release 0.1.0 has none. */
    public String readEncryptionKey() throws IOException {
        Path file = getEncryptionKeyFile();
        String key = Files.exists(file) ? SecretFiles.readSecret(file) : "";
        if (key.length() < MIN_ENCRYPTION_KEY_LENGTH) {
            throw new IOException("%s must hold at least %d random characters, the same on every member"
                    .formatted(file, MIN_ENCRYPTION_KEY_LENGTH));
        }
        return key;
    }

    /** Throws if other users can access the encryption key. */
    public void checkEncryptionKeyPermissions() throws IOException {
        if (Files.exists(getEncryptionKeyFile())) {
            SecretFiles.checkOwnerOnly(getEncryptionKeyFile());
        }
    }

    /** Throws unless the certificate is that of the replica or standby with {@code identity}. */
    public void checkCertificate(LearnerIdentity identity) throws IOException {
        String subject = PemFiles.readCertificates(getCertificateFile())
                .getFirst()
                .getSubject()
                .toString();
        if (!identity.equals(LearnerIdentity.parseSubject(subject))) {
            throw new IOException(
                    "%s is for %s, but the configuration needs %s; use the directory that `blipdb config add-%s` wrote, and keep its role, name, id and generation"
                            .formatted(getCertificateFile(), subject, identity.formatSubject(), identity.role()));
        }
    }

    /** Loads the contexts for connections on which both ends have a certificate of the cluster's authority. */
    public PeerTls loadMutualTls() throws IOException {
        SecretFiles.checkOwnerOnly(getKeyFile());
        return PeerTls.load(getAuthorityFile(), getCertificateFile(), getKeyFile());
    }

    /** Returns the password that {@code root} has until {@code ALTER USER} changes it. */
    public String readRootPassword() throws IOException {
        String password = SecretFiles.readSecret(getRootPasswordFile());
        checkArgument(!password.isEmpty(), "%s must not be empty", getRootPasswordFile());
        return password;
    }
}
