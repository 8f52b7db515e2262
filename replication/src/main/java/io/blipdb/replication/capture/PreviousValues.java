package io.blipdb.replication.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.blipdb.replication.ChangeSink;
import io.blipdb.replication.CommittedWrites;
import io.blipdb.replication.DeltaEvaluator;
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

    private final Map<RowKey, Mutation> laterWrites = new HashMap<>();
    private final StoreSnapshot base;
    private final DeltaEvaluator evaluator;

    PreviousValues(StoreSnapshot base, DeltaEvaluator evaluator) {
        this.base = base;
        this.evaluator = evaluator;
    }

    /** {@code laterTasks} are all that follow {@code commit} before the next snapshot. */
    void passCommit(CaptureTask.Commit commit, List<CaptureTask> laterTasks, ChangeSink sink) {
        var writes = new Writes(commit.seqno(), Writeset.decode(commit.payload()));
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

    private byte @Nullable [] readValue(byte[] key) {
        Mutation mutation = laterWrites.get(new RowKey(key));
        return mutation == null ? base.get(key, false) : copyValue(mutation);
    }

    private static byte @Nullable [] copyValue(Mutation mutation) {
        return mutation instanceof Mutation.Put put ? put.copyValue() : null;
    }

    /** The results of the guarded deltas, which are evaluated again, follow the other writes. */
    private final class Writes implements CommittedWrites {
        private final long seqno;
        private final List<Mutation> mutations;
        private final List<Mutation> deltaResults = new ArrayList<>();
        private final List<byte[]> deltaInputs = new ArrayList<>();

        Writes(long seqno, Writeset writeset) {
            this.seqno = seqno;
            mutations = writeset.mutations();
            for (GuardedDelta delta : writeset.deltas()) {
                byte[] input = requireNonNull(readValue(delta.key()), "A committed delta has no row");
                byte[] result = GuardedDelta.applySteps(evaluator, input, delta.steps());
                deltaInputs.add(input);
                deltaResults.add(new Mutation.Put(delta.key(), requireNonNull(result, "A committed delta fails")));
            }
        }

        Mutation getMutation(int index) {
            return index < mutations.size() ? mutations.get(index) : deltaResults.get(index - mutations.size());
        }

        @Override
        public long getSeqno() {
            return seqno;
        }

        @Override
        public int getCount() {
            return mutations.size() + deltaResults.size();
        }

        @Override
        public byte[] getKey(int index) {
            return getMutation(index).key();
        }

        @Override
        public byte @Nullable [] getValue(int index) {
            return copyValue(getMutation(index));
        }

        @Override
        public byte @Nullable [] readPreviousValue(int index) {
            return index < mutations.size() ? readValue(getKey(index)) : deltaInputs.get(index - mutations.size());
        }
    }
}
