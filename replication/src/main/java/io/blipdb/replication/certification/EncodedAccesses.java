package io.blipdb.replication.certification;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of a large writeset, decoded on each use. Every later commit waits while the applier visits them, so a summary
 * answers what it can.
 */
final class EncodedAccesses extends AbstractList<Access> implements RandomAccess {
    private final byte[] payload;
    private final ImmutableIntArray offsets;
    private final List<AccessGroup> groups;
    private final ImmutableIntArray recordedLockOffsets;
    private final long windowWeightBytes;

    private EncodedAccesses(byte[] payload, Builder builder) {
        this.payload = payload;
        this.offsets = builder.offsets.build();
        this.groups =
                builder.groups.values().stream().map(AccessGroup.Builder::build).toList();
        this.windowWeightBytes = builder.windowWeightBytes;
        this.recordedLockOffsets = builder.recordedLockOffsets.build();
    }

    @Override
    public Access get(int index) {
        return decodeAccess(offsets.get(index));
    }

    @Override
    public int size() {
        return offsets.length();
    }

    /** Returns one range for each keyspace and kind, which has all keys and columns of its accesses. */
    List<Access> getSpans() {
        return Lists.transform(groups, AccessGroup::span);
    }

    /** Implements {@link Writeset#findAccess}. */
    @Nullable
    Access findAccess(Predicate<Access> spanPredicate, Predicate<Access> predicate) {
        for (AccessGroup group : groups) {
            Access match = group.findAccess(spanPredicate, predicate, this::decodeAccess);
            if (match != null) {
                return match;
            }
        }
        return null;
    }

    /** Returns the weight of the accesses that enter the window. */
    long getWindowWeightBytes() {
        return windowWeightBytes;
    }

    /** Returns the accesses that {@link LockHistory} records. */
    List<Access> listRecordedLocks() {
        return Lists.transform(recordedLockOffsets.asList(), this::decodeAccess);
    }

    private Access decodeAccess(int offset) {
        return Access.readFrom(new BinaryReader(payload, offset));
    }

    static final class Builder {
        private record GroupKey(int keyspaceId, AccessKind kind) {}

        private final ImmutableIntArray.Builder offsets = ImmutableIntArray.builder();
        private final ImmutableIntArray.Builder recordedLockOffsets = ImmutableIntArray.builder();
        private final Map<GroupKey, AccessGroup.Builder> groups = new LinkedHashMap<>();
        private long windowWeightBytes;

        void addAccess(Access access, int offset) {
            offsets.add(offset);
            windowWeightBytes += access.kind().entersWindow() ? access.getWeightBytes() : 0;
            if (LockHistory.isRecorded(access)) {
                recordedLockOffsets.add(offset);
            }
            groups.computeIfAbsent(
                            new GroupKey(Keys.getKeyspaceId(access.key()), access.kind()),
                            _ -> new AccessGroup.Builder())
                    .addAccess(access, offset);
        }

        EncodedAccesses build(byte[] payload) {
            return new EncodedAccesses(payload, this);
        }
    }
}
