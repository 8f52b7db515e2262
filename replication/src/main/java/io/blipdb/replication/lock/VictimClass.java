package io.blipdb.replication.lock;

/** The victim of a deadlock is its first request of the lowest class, counted from the request that has closed it. */
enum VictimClass {
    /** Its statement locks tables, and repeats the request. */
    TABLE_LOCK,
    /** Its statement is repeated. */
    YIELDING,
    /** Its client gets an error. */
    ORDINARY;

    static VictimClass of(QueuedRequest request) {
        if (request.awaitedLocks.getFirst().isTableLock() || request.holder.hasTableLock()) {
            return TABLE_LOCK;
        }
        return request.holder.identity.isYielding() ? YIELDING : ORDINARY;
    }
}
