package io.blipdb.sql.expression;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.sql.type.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Supplies and records the nondeterministic values of one execution of a statement. A replay receives the values of the
 * original execution in their order, and new ones if it needs more.
 */
public final class StatementInputs {
    /** Generates every value and records none. It has no state, so threads share it. */
    public static final StatementInputs UNRECORDED = new StatementInputs(List.of(), 0);

    private static final int INPUT_OVERHEAD_BYTES = 64;

    /** It has a kind that every release can decode. */
    private static final Source ROW_ID_SOURCE = new Source(Kind.RANDOM_BYTES, 1, 0);

    /** The ordinals are part of an exported record. */
    public enum Kind {
        CLOCK,
        RANDOM_SEED,
        RANDOM_BYTES,
        UUID,
        GENERATED_IDS,
        SEQUENCE_VALUE,
        /** The result of GET_LOCK. */
        NAMED_LOCK,
        /** The connection id of another session that holds a named lock. */
        NAMED_LOCK_OWNER,
        /** The encoded {@link LockedRows} of a statement with SKIP LOCKED. */
        LOCKED_ROWS,
        /** 1 if SLEEP was not interrupted, or else 0. */
        SLEEP_COMPLETION,
        /** ROW_COUNT() at the start of a client's statement, which a command such as COM_PING may have cleared. */
        ROW_COUNT
    }

    /**
     * Identifies a series of interchangeable values, so that a replay that examines other rows cannot receive a value
     * that was generated for another purpose.
     *
     * @param counterId the AUTO_INCREMENT counter of GENERATED_IDS, the keyspace of a sequence, or the hash of a lock's name
     * @param size the number of ids or of random bytes
     */
    public record Source(Kind kind, long counterId, long size) {
        public Source(Kind kind) {
            this(kind, 0, 0);
        }
    }

    /** {@code value} has the Java class of a SQL type. */
    public record Input(Source source, Object value) {}

    private final Map<Source, Queue<Object>> originalValues = new HashMap<>(0);
    private final Map<Source, Long> firstValues = new HashMap<>(0);
    private final List<Input> inputs = new ArrayList<>(0);
    private final long maxSizeBytes;
    private long sizeBytes;
    private @Nullable SplittableRandom random;
    private @Nullable LockedRows lockedRows;
    private byte @Nullable [] lastRowId;

    /** Stops recording once {@link #getSizeBytes} exceeds {@code maxSizeBytes}. */
    public StatementInputs(List<Input> originalInputs, long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
        for (Input input : originalInputs) {
            originalValues
                    .computeIfAbsent(input.source(), _ -> new ArrayDeque<>())
                    .add(input.value());
        }
    }

    /** Returns the original execution's next value from {@code source}, or else one from {@code generator}. */
    public <T> T getValue(Source source, Class<T> type, Supplier<T> generator) {
        if (maxSizeBytes == 0) {
            return generator.get();
        }
        Queue<Object> original = originalValues.get(source);
        T value = original == null || original.isEmpty() ? generator.get() : type.cast(original.remove());
        if (sizeBytes <= maxSizeBytes) {
            sizeBytes += INPUT_OVERHEAD_BYTES + Values.estimateSizeBytes(value);
            inputs.add(new Input(source, value));
        }
        return value;
    }

    /** Like {@link #getValue}, but all calls with one {@code source} share its first value, which is recorded once. */
    public long getFirstValue(Source source, long generatedValue) {
        if (maxSizeBytes == 0) {
            return generatedValue;
        }
        Long value = firstValues.get(source);
        if (value == null) {
            value = getValue(source, Long.class, () -> generatedValue);
            if (sizeBytes <= maxSizeBytes) {
                firstValues.put(source, value);
            }
        }
        return value;
    }

    public boolean isRecorded() {
        return maxSizeBytes > 0;
    }

    /** Returns the next key for a table without a primary key. Only the start of the series is recorded. */
    public byte[] nextRowId(Supplier<byte[]> startGenerator, UnaryOperator<byte[]> successorFunction) {
        checkState(isRecorded(), "UNRECORDED is shared between threads, and cannot hold a series of row ids");
        lastRowId = successorFunction.apply(
                lastRowId == null ? getValue(ROW_ID_SOURCE, byte[].class, startGenerator) : lastRowId);
        return lastRowId;
    }

    /** Returns the next value of RAND(). Only the seed is recorded. */
    public double nextRandomDouble() {
        if (maxSizeBytes == 0) {
            return ThreadLocalRandom.current().nextDouble();
        }
        if (random == null) {
            random = new SplittableRandom(
                    getValue(new Source(Kind.RANDOM_SEED), Long.class, ThreadLocalRandom.current()::nextLong));
        }
        return random.nextDouble();
    }

    /**
     * In a replay, only the rows that the original execution has locked are eligible. All are if it has left no record of them,
     * as below cluster version 4. Further rows may follow them, unless the replay {@code isMove} and so holds the rows of later statements.
     */
    public LockedRows getLockedRows(boolean isMove) {
        checkState(maxSizeBytes > 0, "UNRECORDED is shared between threads, and cannot hold locked rows");
        if (lockedRows == null) {
            Queue<Object> original = originalValues.get(new Source(Kind.LOCKED_ROWS));
            byte[] encoded = original == null ? null : (byte[]) original.element();
            lockedRows = new LockedRows(encoded, !isMove, maxSizeBytes);
        }
        return lockedRows;
    }

    /** Returns whether this is a replay whose SKIP LOCKED has not found every row of the original again. */
    public boolean missesLockedRow() {
        return lockedRows != null && lockedRows.missesOriginalRow();
    }

    public List<Input> getRecordedInputs() {
        if (lockedRows == null) {
            return List.copyOf(inputs);
        }
        List<Input> recorded = new ArrayList<>(inputs);
        recorded.add(new Input(new Source(Kind.LOCKED_ROWS), lockedRows.encode()));
        return List.copyOf(recorded);
    }

    public long getSizeBytes() {
        return lockedRows == null ? sizeBytes : sizeBytes + INPUT_OVERHEAD_BYTES + lockedRows.getSizeBytes();
    }
}
