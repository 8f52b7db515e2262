package io.blipdb.sql.binlog;

/** The connection of a consumer. The thread of its dump calls it. */
public interface DumpTarget {
    /** May block until the consumer has read earlier events. */
    void addEvent(byte[] event);

    void flushEvents();

    /** Throws if the connection is closed. */
    void checkOpen();
}
