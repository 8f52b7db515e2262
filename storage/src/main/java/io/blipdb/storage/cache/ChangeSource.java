package io.blipdb.storage.cache;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The difference between two snapshots. */
@FunctionalInterface
public interface ChangeSource {
    /**
     * Returns one point mutation for each changed key from {@code from} (inclusive) to {@code to} (exclusive) in key
     * order, or null if {@code maxCount} such mutations cannot express the change.
     */
    @Nullable
    List<Mutation> listMutations(SearchKey from, SearchKey to, int maxCount);
}
