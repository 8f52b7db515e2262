package io.blipdb.replication.certification;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.storage.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link Writeset}: version, last seen seqno, transaction id, then each access followed by its operand. */
public final class WritesetEncoder {
    public static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

    private static final int LAST_SEEN_SEQNO_OFFSET = 1;

    private final BinaryWriter writer;

    public WritesetEncoder(long transactionId, int expectedBytes) {
        writer = new BinaryWriter(expectedBytes);
        writer.writeByte(Writeset.FORMAT_VERSION).writeLong(0).writeLong(transactionId);
    }

    /** Sets the seqno in an encoded writeset, so that validation can be the last step before the broadcast. */
    public static void setLastSeenSeqno(byte[] payload, long lastSeenSeqno) {
        ByteBuffer.wrap(payload).putLong(LAST_SEEN_SEQNO_OFFSET, lastSeenSeqno);
    }

    /** Returns a copy of the encoded writeset {@code payload} that carries {@code tag}. */
    public static byte[] addTag(byte[] payload, CommitTag tag) {
        var header = new BinaryWriter(2 * HEADER_BYTES + tag.outcome().length).writeBytes(payload, HEADER_BYTES);
        tag.writeTo(header);
        int bodyBytes = payload.length - HEADER_BYTES;
        byte[] tagged = Arrays.copyOf(header.getBackingArray(), header.getSizeBytes() + bodyBytes);
        System.arraycopy(payload, HEADER_BYTES, tagged, header.getSizeBytes(), bodyBytes);
        tagged[0] |= Writeset.TAGGED_FLAG;
        return tagged;
    }

    public static int computeReadBytes(Access access) {
        return access.computeEncodedBytes();
    }

    public static int computeWriteBytes(Access access, byte @Nullable [] value) {
        return access.computeEncodedBytes() + 1 + (value == null ? 0 : BinaryWriter.computeArrayBytes(value));
    }

    public static int computeDeltaBytes(GuardedDelta delta, Access access) {
        return access.computeEncodedBytes()
                + Varints.computeVarintBytes(delta.steps().size())
                + delta.steps().stream()
                        .mapToInt(BinaryWriter::computeArrayBytes)
                        .sum()
                + Varints.computeVarintBytes(delta.baseSeqno())
                + BinaryWriter.computeArrayBytes(delta.result());
    }

    public void addRead(Access access) {
        access.writeTo(writer);
    }

    /** Adds a write, which deletes the key or range if {@code value} is null. Writes are applied in order. */
    public void addWrite(Access access, byte @Nullable [] value) {
        access.writeTo(writer);
        writer.writeByte(value == null ? 0 : 1);
        if (value != null) {
            writer.writeArray(value);
        }
    }

    public void addDelta(GuardedDelta delta, long columnMask) {
        Access.ofKey(AccessKind.DELTA, delta.key(), columnMask).writeTo(writer);
        writer.writeList(delta.steps(), writer::writeArray);
        writer.writeVarint(delta.baseSeqno()).writeArray(delta.result());
    }

    public byte[] toByteArray() {
        return writer.toByteArray();
    }
}
