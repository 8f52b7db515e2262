package io.blipdb.sql.executor.write.delta;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A change of one row that is defined without the catalog. Numbers are stored cells: integers, or decimals without
 * their scale. The encoding is part of the log format.
 *
 * @param steps applied in order; a guard sees the increments before it
 */
public record RowDelta(List<Step> steps) {
    private static final byte GUARD_TAG = 1;
    private static final byte INCREMENT_TAG = 2;
    private static final byte REPLACEMENT_TAG = 3;
    private static final byte COLUMN_READ_TAG = 4;

    public sealed interface Step {}

    /** Requires that the sum of {@code terms} is between {@code minimum} and {@code maximum}, inclusive. */
    public record Guard(List<Term> terms, long minimum, long maximum) implements Step {}

    public record Term(int slot, boolean negated) {}

    public record Increment(int slot, long amount) implements Step {}

    /** Sets a column, whatever its value, to an encoded {@code cell}. */
    public record Replacement(int slot, byte[] cell) implements Step {}

    /** Only in a reservation: requires that no other delta changes a column of the {@link io.blipdb.replication.ColumnMask}. */
    public record ColumnRead(long columnMask) implements Step {}

    public byte[] encode() {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        for (Step step : steps) {
            switch (step) {
                case Guard guard -> writeGuard(guard, output);
                case Increment(int slot, long amount) -> {
                    output.writeByte(INCREMENT_TAG);
                    output.writeInt(slot);
                    output.writeLong(amount);
                }
                case Replacement(int slot, byte[] cell) -> {
                    output.writeByte(REPLACEMENT_TAG);
                    output.writeInt(slot);
                    output.writeInt(cell.length);
                    output.write(cell);
                }
                case ColumnRead(long columnMask) -> {
                    output.writeByte(COLUMN_READ_TAG);
                    output.writeLong(columnMask);
                }
            }
        }
        return output.toByteArray();
    }

    public static RowDelta decode(byte[] encoded) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        List<Step> steps = new ArrayList<>();
        while (input.hasRemaining()) {
            byte tag = input.get();
            steps.add(
                    switch (tag) {
                        case GUARD_TAG -> new Guard(readTerms(input), input.getLong(), input.getLong());
                        case INCREMENT_TAG -> new Increment(input.getInt(), input.getLong());
                        case REPLACEMENT_TAG -> new Replacement(input.getInt(), readCell(input));
                        case COLUMN_READ_TAG -> new ColumnRead(input.getLong());
                        default -> throw new IllegalArgumentException("Unknown delta step tag " + tag);
                    });
        }
        return new RowDelta(steps);
    }

    private static void writeGuard(Guard guard, ByteArrayDataOutput output) {
        output.writeByte(GUARD_TAG);
        output.writeInt(guard.terms().size());
        for (Term term : guard.terms()) {
            output.writeInt(term.slot());
            output.writeBoolean(term.negated());
        }
        output.writeLong(guard.minimum());
        output.writeLong(guard.maximum());
    }

    private static List<Term> readTerms(ByteBuffer input) {
        List<Term> terms = new ArrayList<>();
        for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
            terms.add(new Term(input.getInt(), input.get() != 0));
        }
        return terms;
    }

    private static byte[] readCell(ByteBuffer input) {
        byte[] cell = new byte[input.getInt()];
        input.get(cell);
        return cell;
    }
}
