package io.blipdb.replication.certification;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.replication.Keys;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import io.blipdb.storage.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mutations of committed writesets that are in no snapshot yet, readable for the evaluation of deltas. */
public final class MutationBatch {
    /**
     * A backlog or a bulk load is written in parts of this size, while its certification continues. A smaller batch is
     * not worth waking another thread.
     */
    private static final int PART_MUTATION_COUNT = 512;

    private static final int MAX_INHERITED_MAXIMUM_COUNT = 1024;
    private static final byte[] ABSENT = {};

    /** Bounds the heap of the batch. */
    private static final int MAX_RETAINED_MUTATION_COUNT = 1 << 16;

    private final Consumer<List<Mutation>> partWriter;
    private final Supplier<StoreSnapshot> base;
    private final List<Mutation> mutations = new ArrayList<>();

    /** Built on demand, because most batches evaluate no delta. */
    private final Map<ByteBuffer, Integer> lastIndexByKey = new HashMap<>();

    private final List<Integer> rangeDeletionIndexes = new ArrayList<>();

    /** Most batches raise a maximum, which must not cost them {@link #lastIndexByKey} or a wait for {@link #base}. */
    private Map<ByteBuffer, byte[]> maxima = new HashMap<>();

    /** Most inserts raise the same maximum, so one that is not written yet is replaced. */
    private int lastMaximumIndex = -1;

    private int indexedCount;
    private int startedCount;
    private boolean isOverflowed;

    /** {@code base} waits for the started writes, and returns a snapshot that holds all earlier batches. */
    public MutationBatch(Consumer<List<Mutation>> partWriter, Supplier<StoreSnapshot> base) {
        this.partWriter = partWriter;
        this.base = base;
    }

    /** Returns the batch that follows this one in the same store. */
    public MutationBatch createSuccessor() {
        var successor = new MutationBatch(partWriter, base);
        if (maxima.size() <= MAX_INHERITED_MAXIMUM_COUNT) {
            successor.maxima = maxima;
        }
        return successor;
    }

    /** Returns whether the batch leaves the store unchanged. */
    public boolean isEmpty() {
        return mutations.isEmpty() && !isOverflowed;
    }

    /** Returns whether the batch has dropped written mutations, so that it must end before the next writeset. */
    public boolean isOverflowed() {
        return isOverflowed;
    }

    void addMutation(Mutation mutation) {
        mutations.add(mutation);
        if (mutations.size() - startedCount == PART_MUTATION_COUNT) {
            partWriter.accept(takeUnwrittenMutations());
        }
        if (startedCount >= MAX_RETAINED_MUTATION_COUNT) {
            dropMutations();
        }
    }

    /** Returns once the store has all mutations so far, and retains none of them. The batch is then overflowed. */
    void releaseMutations() {
        partWriter.accept(takeUnwrittenMutations());
        dropMutations();
        var _ = base.get();
    }

    /** Applies {@code write} to the store, which must have started a flush after writing all earlier batches. */
    void applyPreparedWrite(PreparedWrite write) {
        checkState(mutations.isEmpty() && !isOverflowed, "A prepared write must start its batch");
        write.apply();
        isOverflowed = true;
    }

    /** Adds a write or deletion of one key of {@link Keys#MAXIMUM_KEYSPACE_ID}, unless it would lower the value. */
    void addMaximumMutation(Mutation mutation) {
        ByteBuffer key = ByteBuffer.wrap(mutation.key());
        byte[] value = ABSENT;
        if (mutation instanceof Mutation.Put put) {
            value = put.copyValue();
            byte[] current = maxima.computeIfAbsent(
                    key, _ -> requireNonNullElse(base.get().get(put.key(), false), ABSENT));
            if (Arrays.compareUnsigned(value, current) <= 0) {
                return;
            }
        }
        maxima.put(key, value);
        if (lastMaximumIndex >= startedCount
                && mutation instanceof Mutation.Put
                && mutations.get(lastMaximumIndex) instanceof Mutation.Put last
                && Arrays.equals(last.key(), mutation.key())) {
            mutations.set(lastMaximumIndex, mutation);
        } else {
            lastMaximumIndex = mutations.size();
            addMutation(mutation);
        }
    }

    /** The result reads the value that {@code key} has now, at any time before the batch ends. */
    Supplier<byte @Nullable []> locateCurrentValue(byte[] key) {
        checkState(!isOverflowed, "An overflowed batch cannot be read");
        indexNewMutations();
        int lastIndex = lastIndexByKey.getOrDefault(ByteBuffer.wrap(key), -1);
        for (int index : rangeDeletionIndexes) {
            if (index > lastIndex
                    && mutations.get(index) instanceof Mutation.DeleteRange(byte[] from, byte[] to)
                    && Keys.isInRange(key, from, to)) {
                return () -> null;
            }
        }
        if (lastIndex < 0) {
            return () -> base.get().get(key, false);
        }
        return mutations.get(lastIndex) instanceof Mutation.Put put ? put::copyValue : () -> null;
    }

    /** Returns the mutations that {@code partWriter} has not received. */
    public List<Mutation> takeUnwrittenMutations() {
        List<Mutation> part = new ArrayList<>(mutations.subList(startedCount, mutations.size()));
        startedCount = mutations.size();
        return part;
    }

    private void dropMutations() {
        mutations.clear();
        startedCount = 0;
        lastMaximumIndex = -1;
        isOverflowed = true;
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
