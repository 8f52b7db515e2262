package io.blipdb.router.core;

import io.blipdb.router.protocol.FrameSink;

/** The memory of all sessions of one router thread. At the limit, only sessions above an equal share are refused. */
final class SessionMemory {
    private static final int SCARCITY_DIVISOR = 8;

    private final long limitBytes;
    private long usedBytes;
    private int sessionCount;

    SessionMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void changeSessionCount(int difference) {
        sessionCount += difference;
    }

    int getSessionCount() {
        return sessionCount;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /**
     * Returns the part of each stream's window that stays unused. While memory is scarce, a client that stops reading then
     * leaves one chunk here, so a thousand of them fit into the default limit.
     */
    int getWithheldCreditBytes() {
        return usedBytes > limitBytes / SCARCITY_DIVISOR ? FrameSink.WINDOW_BYTES - FrameSink.MAX_CHUNK_BYTES : 0;
    }

    /** Records that a session now holds {@code newBytes}, and returns false if it has grown too much. */
    boolean chargeSession(long previousBytes, long newBytes) {
        usedBytes += newBytes - previousBytes;
        return newBytes <= previousBytes || usedBytes <= limitBytes || newBytes <= limitBytes / sessionCount;
    }
}
