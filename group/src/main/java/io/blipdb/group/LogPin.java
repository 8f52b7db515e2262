package io.blipdb.group;

/** Keeps log entries from being discarded until it is closed. */
public interface LogPin extends AutoCloseable {
    /** Releases the pin. Thread-safe and idempotent. */
    @Override
    void close();
}
