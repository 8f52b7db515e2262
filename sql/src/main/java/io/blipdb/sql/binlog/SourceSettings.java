package io.blipdb.sql.binlog;

/** How to connect to a source. {@code serverId} identifies this cluster there. */
public record SourceSettings(String host, int port, String user, String password, boolean requiresTls, long serverId) {
    /** Omits the password. */
    @Override
    public String toString() {
        return user + "@" + host + ":" + port;
    }
}
