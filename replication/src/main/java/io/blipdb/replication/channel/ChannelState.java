package io.blipdb.replication.channel;

import com.google.common.collect.ImmutableMap;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.CapturedState;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fence of one open channel, and the latest outcome of each of its streams. The streams are in one open-addressing
 * table, so that a commit takes few CPU cache misses and a flush copies two arrays. Only the apply thread uses it,
 * except for {@link #getFence}.
 */
final class ChannelState {
    private static final int MIN_SLOT_COUNT = 8;
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    // A slot holds a stream id above these flags, or 0 if it is free. Each open stream of the fence has one.
    private static final long OCCUPIED_FLAG = 1;
    private static final long FENCED_FLAG = 2;
    private static final int FLAG_BITS = 2;

    private volatile Fence fence;
    private int lastStreamId;
    private long[] slots = new long[MIN_SLOT_COUNT];
    private byte[] @Nullable [] outcomes = new byte[MIN_SLOT_COUNT][];
    private int occupiedCount;

    ChannelState(Fence fence) {
        this.fence = fence;
        applyFence(fence);
    }

    Fence getFence() {
        return fence;
    }

    boolean admitsCommit(int streamId) {
        return streamId > lastStreamId || slots[findSlot(streamId)] == createSlot(streamId, false);
    }

    /** Loads what a commit of {@code streamId} uses into the CPU cache. The caller must store the result. */
    int prefetchStream(int streamId) {
        int index = hashStreamId(streamId);
        return (int) slots[index] + (outcomes[index] == null ? 0 : 1);
    }

    /** The fence must admit {@code streamId}. */
    void recordOutcome(int streamId, byte[] outcome) {
        putStream(streamId, false, outcome);
    }

    Map<Integer, byte[]> findOutcomes(Iterable<Integer> streamIds) {
        ImmutableMap.Builder<Integer, byte[]> found = ImmutableMap.builder();
        for (int streamId : streamIds) {
            byte[] outcome = outcomes[findSlot(streamId)];
            if (outcome != null) {
                found.put(streamId, outcome);
            }
        }
        return found.buildOrThrow();
    }

    /** Discards the outcomes of the streams that {@code next} fences and does not await. */
    void applyFence(Fence next) {
        fence = next;
        lastStreamId = next.lastStreamId();
        rebuildTable(next.openStreamIds().size(), (streamId, _, outcome) -> {
            boolean isFenced = next.isFenced(streamId);
            if (outcome != null && (!isFenced || next.awaitedStreamIds().contains(streamId))) {
                putStream(streamId, isFenced, outcome);
            }
        });
        for (int streamId : next.openStreamIds()) {
            putStream(streamId, false, outcomes[findSlot(streamId)]);
        }
    }

    CapturedState captureState() {
        Fence capturedFence = fence;
        long[] capturedSlots = slots.clone();
        byte[] @Nullable [] capturedOutcomes = outcomes.clone();
        return writer -> {
            capturedFence.writeTo(writer);
            writer.writeVarint(Arrays.stream(capturedOutcomes)
                    .filter(outcome -> outcome != null)
                    .count());
            visitStreams(capturedSlots, capturedOutcomes, (streamId, _, outcome) -> {
                if (outcome != null) {
                    writer.writeVarint(streamId).writeArray(outcome);
                }
            });
        };
    }

    static ChannelState readFrom(BinaryReader reader) {
        var channel = new ChannelState(Fence.readFrom(reader));
        for (int outcomeCount = reader.readLength(); outcomeCount > 0; outcomeCount--) {
            int streamId = reader.readVarintAsInt();
            channel.putStream(streamId, channel.fence.isFenced(streamId), reader.readArray());
        }
        return channel;
    }

    private void putStream(int streamId, boolean isFenced, byte @Nullable [] outcome) {
        int index = findSlot(streamId);
        if (slots[index] == 0 && 2 * occupiedCount >= slots.length) {
            rebuildTable(slots.length, this::putStream);
            index = findSlot(streamId);
        }
        occupiedCount += slots[index] == 0 ? 1 : 0;
        slots[index] = createSlot(streamId, isFenced);
        outcomes[index] = outcome;
    }

    /** Empties the table, sizes it for {@code streamCount}, and passes its former streams to {@code visitor}. */
    private void rebuildTable(int streamCount, StreamVisitor visitor) {
        long[] previousSlots = slots;
        byte[] @Nullable [] previousOutcomes = outcomes;
        slots = new long[Math.max(MIN_SLOT_COUNT, 2 * Integer.highestOneBit(streamCount))];
        outcomes = new byte[slots.length][];
        occupiedCount = 0;
        visitStreams(previousSlots, previousOutcomes, visitor);
    }

    /** Returns the index of the slot of {@code streamId}, or of the free one that it would take. */
    private int findSlot(int streamId) {
        int index = hashStreamId(streamId);
        while (slots[index] != 0 && slots[index] >> FLAG_BITS != streamId) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    /** Uses the low bits of the product, so that the order of one table does not cluster its streams in a smaller one. */
    private int hashStreamId(int streamId) {
        return (streamId * HASH_MULTIPLIER) & (slots.length - 1);
    }

    private static long createSlot(int streamId, boolean isFenced) {
        return ((long) streamId << FLAG_BITS) | OCCUPIED_FLAG | (isFenced ? FENCED_FLAG : 0);
    }

    private static void visitStreams(long[] slots, byte[] @Nullable [] outcomes, StreamVisitor visitor) {
        for (int index = 0; index < slots.length; index++) {
            if (slots[index] != 0) {
                visitor.visitStream(
                        (int) (slots[index] >> FLAG_BITS), (slots[index] & FENCED_FLAG) != 0, outcomes[index]);
            }
        }
    }

    @FunctionalInterface
    private interface StreamVisitor {
        void visitStream(int streamId, boolean isFenced, byte @Nullable [] outcome);
    }
}
