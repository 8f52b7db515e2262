package io.blipdb.replication.certification;

import static com.google.common.base.Preconditions.checkState;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.testing.Rows;
import io.blipdb.replication.testing.StepCounting;
import io.blipdb.storage.memory.MemoryStore;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Returns the steps that certify a writeset after a concurrent one with which it has no conflict. The arguments are the names of
 * the committed {@link Shape} and of the certified one, and the number of accesses of each.
 */
public final class CertificationWorkload implements BiFunction<List<String>, Integer, Long> {
    enum Shape {
        WRITTEN_KEYS,
        LOOKUPS,
        /** Each spans as many keys as there are accesses. */
        OVERLAPPING_RANGES,
        DELTAS
    }

    @Override
    public Long apply(List<String> shapes, Integer size) {
        var certifier = new Certifier(new Rows(), ConflictWindow.DEFAULT_CAPACITY_BYTES);
        var store = new MemoryStore();
        var batch = new MutationBatch(store::write, store::createSnapshot);
        Verdict first = certifier.certifyWriteset(1, createWriteset(Shape.valueOf(shapes.get(0)), size, 0), batch);
        Writeset writeset = createWriteset(Shape.valueOf(shapes.get(1)), size, 1);
        return StepCounting.Counter.countSteps(() -> {
            Verdict second = certifier.certifyWriteset(2, writeset, batch);
            checkState(
                    first.equals(Verdict.COMMITTED) && second.equals(first),
                    "The verdicts are %s and %s",
                    first,
                    second);
        });
    }

    /** The keys of the two values of {@code parity} alternate, and all have a long common prefix. */
    private static Writeset createWriteset(Shape shape, int size, int parity) {
        var encoder = new WritesetEncoder(parity, 256);
        for (int index = 0; index < size; index++) {
            byte[] key = createLongKey(2 * index + parity);
            switch (shape) {
                case WRITTEN_KEYS ->
                    encoder.addWrite(Access.ofKey(AccessKind.WRITE, key, Rows.FIRST_COLUMN), createRow(1));
                case LOOKUPS ->
                    encoder.addRead(new Access(AccessKind.SHARED, key, Keys.getPrefixEnd(key), ColumnMask.ALL));
                case OVERLAPPING_RANGES ->
                    encoder.addRead(new Access(
                            AccessKind.REFERENCE, key, createLongKey(2 * (index + size)), Rows.SECOND_COLUMN));
                case DELTAS ->
                    encoder.addDelta(new GuardedDelta(key, List.of(createRow(1)), 0, createRow(1)), Rows.FIRST_COLUMN);
            }
        }
        return Writeset.decode(encoder.toByteArray());
    }

    private static byte[] createLongKey(int row) {
        return Bytes.concat(createKey(0), new byte[70], Ints.toByteArray(row));
    }
}
