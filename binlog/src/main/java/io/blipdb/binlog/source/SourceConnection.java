package io.blipdb.binlog.source;

/** A session on a source. A server assigns ascending ids until it restarts. */
public record SourceConnection(long serverId, long connectionId) {
    /** Returns false also if the order is unknown. */
    public boolean isLaterThan(SourceConnection other) {
        return serverId == other.serverId && connectionId > other.connectionId;
    }
}
