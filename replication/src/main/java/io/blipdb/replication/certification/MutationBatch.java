package io.blipdb.replication.certification;

import io.blipdb.replication.Keys;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mutations of committed writesets that are not yet in the store, readable for the evaluation of deltas. */
public final class MutationBatch {
    private final Supplier<StoreSnapshot> base;
    private final List<Mutation> mutations = new ArrayList<>();

    /** Built on demand, because most batches evaluate no delta. */
    private final Map<ByteBuffer, Integer> lastIndexByKey = new HashMap<>();

    private final List<Integer> rangeDeletionIndexes = new ArrayList<>();
    private int indexedCount;

    /** {@code base} returns a snapshot that holds all earlier batches. */
    public MutationBatch(Supplier<StoreSnapshot> base) {
        this.base = base;
    }

    public List<Mutation> getMutations() {
        return mutations;
    }

    void addMutation(Mutation mutation) {
        mutations.add(mutation);
    }

    byte @Nullable [] readCurrentValue(byte[] key) {
        indexNewMutations();
        int lastIndex = lastIndexByKey.getOrDefault(ByteBuffer.wrap(key), -1);
        for (int index : rangeDeletionIndexes) {
            if (index > lastIndex
                    && mutations.get(index) instanceof Mutation.DeleteRange(byte[] from, byte[] to)
                    && Keys.isInRange(key, from, to)) {
                return null;
            }
        }
        if (lastIndex < 0) {
            return base.get().get(key, false);
        }
        return mutations.get(lastIndex) instanceof Mutation.Put put ? put.copyValue() : null;
    }

    private void indexNewMutations() {
        for (; indexedCount < mutations.size(); indexedCount++) {
            Mutation mutation = mutations.get(indexedCount);
            if (mutation instanceof Mutation.DeleteRange) {
                rangeDeletionIndexes.add(indexedCount);
            } else {
                lastIndexByKey.put(ByteBuffer.wrap(mutation.key()), indexedCount);
            }
        }
    }
}
