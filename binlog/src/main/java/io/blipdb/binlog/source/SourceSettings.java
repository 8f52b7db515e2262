package io.blipdb.binlog.source;

/**
 * How to connect to a source. {@code serverId} identifies this cluster there.
 *
 * @param encryptedPassword empty if the password is empty
 */
public record SourceSettings(
        String host, int port, String user, String encryptedPassword, SourceTls tls, long serverId) {
    @Override
    public String toString() {
        return user + "@" + host + ":" + port;
    }
}
