package io.blipdb.replication.capture;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.blipdb.replication.Annotation;
import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.ChangeSink.PreparedValue;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data between two published snapshots: the earlier one, and the commits that were passed on since. */
final class PreviousValues {
    /** Of a larger commit, only the keys that a later one writes are retained, which bounds the heap. */
    private static final int MAX_RETAINED_WRITE_COUNT = 10_000;

    /** Bounds the heap of the values that are read ahead for one commit, and separately that of its prepared values. */
    private static final int MAX_READ_AHEAD_BYTES = 16 << 10;

    private static final int MAX_READ_AHEAD_WRITE_COUNT = 256;
    private static final byte[] ABSENT = {};

    private record LaterWrite(
            Supplier<byte @Nullable []> value, @Nullable PreparedValue prepared) {}

    private final Map<RowKey, LaterWrite> laterWrites = new HashMap<>();
    private final StoreSnapshot base;
    private final DeltaEvaluator evaluator;
    private final ChangeSink sink;

    PreviousValues(StoreSnapshot base, DeltaEvaluator evaluator, ChangeSink sink) {
        this.base = base;
        this.evaluator = evaluator;
        this.sink = sink;
    }

    /** Decodes {@code commit}, reads its keys in the snapshot, and prepares the values. Several threads may do that at once. */
    Writes readAhead(CaptureTask.Commit commit) {
        return new Writes(commit.seqno(), Writeset.decode(commit.payload()));
    }

    /** {@code laterTasks} are all that follow {@code writes} before the next snapshot. */
    void passCommit(Writes writes, List<CaptureTask> laterTasks) {
        writes.evaluateDeltas();
        sink.addCommit(writes);
        Set<RowKey> neededKeys = writes.getCount() > MAX_RETAINED_WRITE_COUNT ? listKeys(laterTasks) : null;
        for (int index = 0; index < writes.getCount() && !laterTasks.isEmpty(); index++) {
            var key = new RowKey(writes.getKey(index));
            if (neededKeys == null || neededKeys.contains(key)) {
                laterWrites.put(key, new LaterWrite(writes.locateValue(index), writes.findPreparedValue(index)));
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

    /** The results of the guarded deltas, which are evaluated again, follow the other writes. */
    final class Writes implements CommittedWrites {
        private final long seqno;
        private final List<Mutation> mutations;
        private final List<GuardedDelta> deltas;
        private final List<Mutation> annotations;
        private final List<Supplier<byte @Nullable []>> deltaResults = new ArrayList<>();
        /** By index; null if the value was not read ahead. */
        private final byte[] @Nullable [] baseValues;

        private final @Nullable PreparedValue[] preparedBaseValues;
        private final @Nullable PreparedValue[] preparedValues;
        private long preparedBytes;

        private Writes(long seqno, Writeset writeset) {
            this.seqno = seqno;
            mutations = writeset.mutations();
            deltas = writeset.deltas();
            annotations = writeset.annotations();
            baseValues = new byte[Math.min(getCount(), MAX_READ_AHEAD_WRITE_COUNT)][];
            preparedBaseValues = new PreparedValue[baseValues.length];
            preparedValues = new PreparedValue[baseValues.length];
            long sizeBytes = 0;
            for (int index = 0; index < baseValues.length && sizeBytes < MAX_READ_AHEAD_BYTES; index++) {
                byte[] key = getKey(index);
                int keyspaceId = Keys.getKeyspaceId(key);
                if (!sink.needsPreviousValues(keyspaceId)) {
                    continue;
                }
                byte[] value = base.get(key, false);
                sizeBytes += value == null ? 0 : value.length;
                if (sizeBytes < MAX_READ_AHEAD_BYTES) {
                    baseValues[index] = requireNonNullElse(value, ABSENT);
                    preparedBaseValues[index] = value == null ? null : prepareValue(keyspaceId, value);
                }
                if (index < mutations.size() && mutations.get(index) instanceof Mutation.Put put) {
                    sizeBytes += put.length();
                    preparedValues[index] =
                            sizeBytes < MAX_READ_AHEAD_BYTES ? prepareValue(keyspaceId, put.copyValue()) : null;
                }
            }
        }

        /** Returns null once the prepared values of this commit reach their limit. */
        private @Nullable PreparedValue prepareValue(int keyspaceId, byte[] value) {
            PreparedValue prepared = preparedBytes < MAX_READ_AHEAD_BYTES ? sink.prepareValue(keyspaceId, value) : null;
            preparedBytes += prepared == null ? 0 : prepared.getSizeBytes();
            return preparedBytes < MAX_READ_AHEAD_BYTES ? prepared : null;
        }

        /** Results beyond the limit, which cluster version 4 rejects, are computed at each use. */
        private void evaluateDeltas() {
            long remainingBytes = GuardedDelta.computeMaxResultBytes(deltas);
            for (int index = 0; index < deltas.size(); index++) {
                List<byte[]> steps = deltas.get(index).steps();
                Supplier<byte @Nullable []> row = locatePreviousValue(mutations.size() + index);
                Supplier<byte @Nullable []> evaluation = () ->
                        requireNonNull(GuardedDelta.applySteps(evaluator, row.get(), steps), "A committed delta fails");
                byte[] result = requireNonNull(evaluation.get());
                remainingBytes -= result.length;
                deltaResults.add(remainingBytes >= 0 ? result::clone : evaluation);
            }
        }

        private Supplier<byte @Nullable []> locateValue(int index) {
            if (index >= mutations.size()) {
                return deltaResults.get(index - mutations.size());
            }
            return mutations.get(index) instanceof Mutation.Put put ? put::copyValue : () -> null;
        }

        @SuppressWarnings("ReferenceEquality")
        private Supplier<byte @Nullable []> locatePreviousValue(int index) {
            byte[] key = getKey(index);
            LaterWrite laterWrite = laterWrites.get(new RowKey(key));
            if (laterWrite != null) {
                return laterWrite.value();
            }
            byte[] value = index < baseValues.length ? baseValues[index] : null;
            return () -> value == null ? base.get(key, false) : value == ABSENT ? null : value;
        }

        @Override
        public List<Annotation> getAnnotations() {
            return Lists.transform(annotations, write -> Annotation.decodeValue(((Mutation.Put) write).copyValue()));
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
            return locateValue(index).get();
        }

        @Override
        public byte @Nullable [] readPreviousValue(int index) {
            return locatePreviousValue(index).get();
        }

        @Override
        public @Nullable PreparedValue findPreparedValue(int index) {
            return index < preparedValues.length ? preparedValues[index] : null;
        }

        @Override
        public @Nullable PreparedValue findPreparedPreviousValue(int index) {
            LaterWrite laterWrite = laterWrites.get(new RowKey(getKey(index)));
            if (laterWrite != null) {
                return laterWrite.prepared();
            }
            return index < preparedBaseValues.length ? preparedBaseValues[index] : null;
        }
    }
}
