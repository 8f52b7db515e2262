package io.blipdb.replication.lock;

/** Tests a granted or awaited lock. A search ends at the first match, and visits the locks in no particular order. */
@FunctionalInterface
interface LockPredicate {
    boolean test(LockHolder holder, Lock lock);
}
