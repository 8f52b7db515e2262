package io.blipdb.replication.certification;

import io.blipdb.replication.CommitTag;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.storage.Varints;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link Writeset}: version, last seen seqno, transaction id, then each access followed by its operand. */
public final class WritesetEncoder {
    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

    private static final int LAST_SEEN_SEQNO_OFFSET = 1;

    private final BinaryWriter writer;

    public WritesetEncoder(long transactionId, int expectedEntryBytes) {
        this(transactionId, null, expectedEntryBytes);
    }

    /** If {@code expectedEntryBytes} is the exact size of the entries, the payload is never copied. */
    public WritesetEncoder(long transactionId, @Nullable CommitTag tag, int expectedEntryBytes) {
        this(transactionId, tag, ChainHeader.NONE, expectedEntryBytes);
    }

    public WritesetEncoder(long transactionId, @Nullable CommitTag tag, ChainHeader chain, int expectedEntryBytes) {
        byte[] encodedChain = chain.isEmpty() ? null : chain.encode();
        writer = new BinaryWriter(HEADER_BYTES
                + (tag == null ? 0 : tag.computeEncodedBytes())
                + (encodedChain == null ? 0 : encodedChain.length)
                + expectedEntryBytes);
        writer.writeByte(Writeset.FORMAT_VERSION
                | (tag == null ? 0 : Writeset.TAGGED_FLAG)
                | (encodedChain == null ? 0 : Writeset.CHAINED_FLAG));
        writer.writeLong(0).writeLong(transactionId);
        if (tag != null) {
            tag.writeTo(writer);
        }
        if (encodedChain != null) {
            writer.writeBytes(encodedChain, encodedChain.length);
        }
    }

    /** Sets the seqno in an encoded writeset, so that validation can be the last step before the broadcast. */
    public static void setLastSeenSeqno(byte[] payload, long lastSeenSeqno) {
        ByteBuffer.wrap(payload).putLong(LAST_SEEN_SEQNO_OFFSET, lastSeenSeqno);
    }

    public static int computeReadBytes(Access access) {
        return access.computeEncodedBytes();
    }

    public static int computeWriteBytes(Access access, byte @Nullable [] value) {
        return access.computeEncodedBytes() + 1 + (value == null ? 0 : BinaryWriter.computeArrayBytes(value));
    }

    public static int computeDeltaBytes(GuardedDelta delta, Access access) {
        int stepBytes = 0;
        for (byte[] step : delta.steps()) {
            stepBytes += BinaryWriter.computeArrayBytes(step);
        }
        return access.computeEncodedBytes()
                + Varints.computeVarintBytes(delta.steps().size())
                + stepBytes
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
