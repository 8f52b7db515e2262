package io.blipdb.replication.certification;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the writeset of a chained statement adds to the rules of certification. It needs cluster version 5.
 *
 * @param expectedValues the values that the statement has taken from uncommitted writesets. Each has to be current at the writeset's
 *     position, which replaces the search for conflicts on its key.
 * @param keepsLocks whether the locks of the writeset's transaction id remain for the next statement of the chain
 */
public record ChainHeader(List<ExpectedValue> expectedValues, boolean keepsLocks) {
    public static final ChainHeader NONE = new ChainHeader(List.of(), false);

    /** {@code value} is null for an absent key. */
    public record ExpectedValue(byte[] key, byte @Nullable [] value) {
        public static ExpectedValue readFrom(BinaryReader reader) {
            return new ExpectedValue(reader.readArray(), reader.readByte() == 0 ? null : reader.readArray());
        }

        public void writeTo(BinaryWriter writer) {
            writer.writeArray(key).writeByte(value == null ? 0 : 1);
            if (value != null) {
                writer.writeArray(value);
            }
        }
    }

    /** Returns whether an expected value stands in for the certification of {@code access}. */
    public boolean coversAccess(Access access) {
        for (int index = 0; index < expectedValues.size() && access.end() == null; index++) {
            if (Arrays.equals(expectedValues.get(index).key(), access.key())) {
                return true;
            }
        }
        return false;
    }

    boolean isEmpty() {
        return expectedValues.isEmpty() && !keepsLocks;
    }

    /** Returns a read of a key whose value in {@code batch} is not the expected one, or null. */
    @Nullable
    Access findMismatch(MutationBatch batch) {
        for (ExpectedValue expected : expectedValues) {
            if (!Arrays.equals(
                    expected.value(), batch.locateCurrentValue(expected.key()).get())) {
                return Access.ofKey(AccessKind.READ, expected.key(), ColumnMask.ALL);
            }
        }
        return null;
    }

    byte[] encode() {
        var writer = new BinaryWriter(0);
        writer.writeByte(keepsLocks ? 1 : 0).writeList(expectedValues, expected -> expected.writeTo(writer));
        return writer.toByteArray();
    }

    static ChainHeader readFrom(BinaryReader reader) {
        boolean keepsLocks = reader.readByte() != 0;
        return new ChainHeader(reader.readList(() -> ExpectedValue.readFrom(reader)), keepsLocks);
    }
}
