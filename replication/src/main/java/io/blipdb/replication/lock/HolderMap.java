package io.blipdb.replication.lock;

import io.netty.util.collection.LongObjectHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Holders by an id, without an object for each entry. Its iteration order can differ between nodes. */
final class HolderMap {
    /** Ids are consecutive, and would form one long run in the open-addressing table. An odd factor keeps them distinct. */
    private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final LongObjectHashMap<LockHolder> holders = new LongObjectHashMap<>();

    boolean isEmpty() {
        return holders.isEmpty();
    }

    Collection<LockHolder> getHolders() {
        return holders.values();
    }

    @Nullable
    LockHolder findHolder(long id) {
        return holders.get(id * ID_MULTIPLIER);
    }

    void putHolder(long id, LockHolder holder) {
        holders.put(id * ID_MULTIPLIER, holder);
    }

    void removeHolder(long id) {
        holders.remove(id * ID_MULTIPLIER);
    }
}
