package io.blipdb.storage;

import java.util.List;

/** A large write that another thread builds while the writer of its {@link Store} continues. */
public interface PreparedWrite extends AutoCloseable {
    /** Adds {@code mutations} behind the earlier ones. One thread at a time may call it. */
    void addMutations(List<Mutation> mutations);

    /**
     * Applies all mutations like {@link Store#write}. Only the store's writer calls it, at most once, and nothing may
     * have been written since the last flush started.
     */
    void apply();

    /** Frees the mutations unless they were applied. It must be the last call, and is made once. */
    @Override
    default void close() {}
}
