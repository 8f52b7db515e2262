package io.blipdb.replication.certification;

import com.google.common.primitives.ImmutableIntArray;
import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of a large writeset, decoded on each use. Every later commit waits while the applier visits them, so a summary
 * answers what it can.
 */
final class EncodedAccesses extends AbstractList<Access> implements RandomAccess {
    private final byte[] payload;
    private final ImmutableIntArray offsets;
    private final List<Access> spans;
    private final long windowWeightBytes;
    private final boolean hasRecordedLock;

    private EncodedAccesses(byte[] payload, Builder builder) {
        this.payload = payload;
        this.offsets = builder.offsets.build();
        this.spans = builder.spans.values().stream().map(Span::toAccess).toList();
        this.windowWeightBytes = builder.windowWeightBytes;
        this.hasRecordedLock = builder.hasRecordedLock;
    }

    @Override
    public Access get(int index) {
        return Access.readFrom(new BinaryReader(payload, offsets.get(index)));
    }

    @Override
    public int size() {
        return offsets.length();
    }

    /** Returns one range for each keyspace and kind, which has all keys and columns of its accesses. */
    List<Access> getSpans() {
        return spans;
    }

    /** Returns the weight of the accesses that enter the window. */
    long getWindowWeightBytes() {
        return windowWeightBytes;
    }

    /** Returns whether {@link LockHistory} records any of the accesses. */
    boolean hasRecordedLock() {
        return hasRecordedLock;
    }

    static final class Builder {
        private record SpanKey(int keyspaceId, AccessKind kind) {}

        private final ImmutableIntArray.Builder offsets = ImmutableIntArray.builder();
        private final Map<SpanKey, Span> spans = new HashMap<>();
        private @Nullable Span lastSpan;
        private long windowWeightBytes;
        private boolean hasRecordedLock;

        void addAccess(Access access, int offset) {
            offsets.add(offset);
            windowWeightBytes += access.kind().entersWindow() ? access.getWeightBytes() : 0;
            hasRecordedLock |= LockHistory.isRecorded(access);
            int keyspaceId = Keys.getKeyspaceId(access.key());
            if (lastSpan == null || lastSpan.kind != access.kind() || Keys.getKeyspaceId(lastSpan.from) != keyspaceId) {
                lastSpan = spans.computeIfAbsent(new SpanKey(keyspaceId, access.kind()), _ -> new Span(access));
            }
            lastSpan.addAccess(access);
        }

        EncodedAccesses build(byte[] payload) {
            return new EncodedAccesses(payload, this);
        }
    }

    private static final class Span {
        private final AccessKind kind;
        private byte[] from;

        /** The greatest key or range end. */
        private byte[] last;

        private boolean isLastIncluded;
        private long columnMask;

        Span(Access first) {
            kind = first.kind();
            from = first.key();
            last = first.key();
        }

        void addAccess(Access access) {
            columnMask |= access.columnMask();
            if (Arrays.compareUnsigned(access.key(), from) < 0) {
                from = access.key();
            }
            byte[] end = access.end();
            int order = Arrays.compareUnsigned(end == null ? access.key() : end, last);
            if (order > 0 || (order == 0 && end == null)) {
                last = end == null ? access.key() : end;
                isLastIncluded = end == null;
            }
        }

        Access toAccess() {
            return new Access(kind, from, isLastIncluded ? Keys.getSuccessor(last) : last, columnMask);
        }
    }
}
