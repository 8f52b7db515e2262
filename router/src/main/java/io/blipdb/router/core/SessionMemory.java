package io.blipdb.router.core;

/** The memory of all sessions of one router thread. At the limit, only sessions above an equal share are refused. */
final class SessionMemory {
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

    /** Records that a session now holds {@code newBytes}, and returns false if it has grown too much. */
    boolean chargeSession(long previousBytes, long newBytes) {
        usedBytes += newBytes - previousBytes;
        return newBytes <= previousBytes || usedBytes <= limitBytes || newBytes <= limitBytes / sessionCount;
    }
}
