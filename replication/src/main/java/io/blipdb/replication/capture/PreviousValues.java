package io.blipdb.replication.capture;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The data between two published snapshots: the earlier one, and the commits that were passed on since. */
final class PreviousValues {
    /** Of a larger commit, only the keys that a later one writes are retained, which bounds the heap. */
    private static final int MAX_RETAINED_WRITE_COUNT = 10_000;

    /** Bounds the heap of the values that are read ahead for one commit. */
    private static final int MAX_READ_AHEAD_BYTES = 16 << 10;

    private static final int MAX_READ_AHEAD_WRITE_COUNT = 256;
    private static final byte[] ABSENT = {};

    private final Map<RowKey, Mutation> laterWrites = new HashMap<>();
    private final StoreSnapshot base;
    private final DeltaEvaluator evaluator;
    private final ChangeSink sink;

    PreviousValues(StoreSnapshot base, DeltaEvaluator evaluator, ChangeSink sink) {
        this.base = base;
        this.evaluator = evaluator;
        this.sink = sink;
    }

    /** Decodes {@code commit}, and reads its keys in the snapshot. Several threads may do that at once. */
    Writes readAhead(CaptureTask.Commit commit) {
        return new Writes(commit.seqno(), Writeset.decode(commit.payload()));
    }

    /** {@code laterTasks} are all that follow {@code writes} before the next snapshot. */
    void passCommit(Writes writes, List<CaptureTask> laterTasks) {
        writes.evaluateDeltas();
        sink.addCommit(writes);
        Set<RowKey> neededKeys = writes.getCount() > MAX_RETAINED_WRITE_COUNT ? listKeys(laterTasks) : null;
        for (int index = 0; index < writes.getCount() && !laterTasks.isEmpty(); index++) {
            Mutation mutation = writes.getMutation(index);
            var key = new RowKey(mutation.key());
            if (neededKeys == null || neededKeys.contains(key)) {
                laterWrites.put(key, mutation);
            }
        }
    }

    private static Set<RowKey> listKeys(List<CaptureTask> tasks) {
        Set<RowKey> keys = new HashSet<>();
        for (CaptureTask.Commit commit : Iterables.filter(tasks, CaptureTask.Commit.class)) {
            Writeset writeset = Writeset.decode(commit.payload());
            writeset.mutations().forEach(mutation -> keys.add(new RowKey(mutation.key())));
            writeset.deltas().forEach(delta -> keys.add(new RowKey(delta.key())));
        }
        return keys;
    }

    private static byte @Nullable [] copyValue(Mutation mutation) {
        return mutation instanceof Mutation.Put put ? put.copyValue() : null;
    }

    /** The results of the guarded deltas, which are evaluated again, follow the other writes. */
    final class Writes implements CommittedWrites {
        private final long seqno;
        private final List<Mutation> mutations;
        private final List<GuardedDelta> deltas;
        private final List<Mutation> deltaResults = new ArrayList<>();
        /** By index; null if the value was not read ahead. */
        private final byte[] @Nullable [] baseValues;

        private Writes(long seqno, Writeset writeset) {
            this.seqno = seqno;
            mutations = writeset.mutations();
            deltas = writeset.deltas();
            baseValues = new byte[Math.min(getCount(), MAX_READ_AHEAD_WRITE_COUNT)][];
            long sizeBytes = 0;
            for (int index = 0; index < baseValues.length && sizeBytes < MAX_READ_AHEAD_BYTES; index++) {
                byte[] key = getKey(index);
                if (sink.needsPreviousValues(Keys.getKeyspaceId(key))) {
                    byte[] value = requireNonNullElse(base.get(key, false), ABSENT);
                    sizeBytes += value.length;
                    baseValues[index] = sizeBytes < MAX_READ_AHEAD_BYTES ? value : null;
                }
            }
        }

        private void evaluateDeltas() {
            for (int index = 0; index < deltas.size(); index++) {
                GuardedDelta delta = deltas.get(index);
                byte[] result =
                        GuardedDelta.applySteps(evaluator, readPreviousValue(mutations.size() + index), delta.steps());
                deltaResults.add(new Mutation.Put(delta.key(), requireNonNull(result, "A committed delta fails")));
            }
        }

        private Mutation getMutation(int index) {
            return index < mutations.size() ? mutations.get(index) : deltaResults.get(index - mutations.size());
        }

        @Override
        public long getSeqno() {
            return seqno;
        }

        @Override
        public int getCount() {
            return mutations.size() + deltas.size();
        }

        @Override
        public byte[] getKey(int index) {
            return index < mutations.size()
                    ? mutations.get(index).key()
                    : deltas.get(index - mutations.size()).key();
        }

        @Override
        public byte @Nullable [] getValue(int index) {
            return copyValue(getMutation(index));
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public byte @Nullable [] readPreviousValue(int index) {
            byte[] key = getKey(index);
            Mutation laterWrite = laterWrites.get(new RowKey(key));
            if (laterWrite != null) {
                return copyValue(laterWrite);
            }
            byte[] value = index < baseValues.length ? baseValues[index] : null;
            return value == null ? base.get(key, false) : value == ABSENT ? null : value;
        }
    }
}
