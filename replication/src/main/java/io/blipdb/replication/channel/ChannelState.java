package io.blipdb.replication.channel;

import com.google.common.collect.ImmutableMap;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.CapturedState;
import java.util.Arrays;
import java.util.Map;

/**
 * The fence of one open channel, and the latest outcome of each of its streams. The streams are in one open-addressing
 * table, and their outcomes are appended to one array. A commit therefore takes one CPU cache miss and leaves the
 * collector no object, and a flush copies only the table. Only the apply thread uses it, except for {@link #getFence}.
 */
final class ChannelState {
    private static final int MIN_SLOT_COUNT = 8;
    private static final int MIN_SPARE_OUTCOME_BYTES = 1024;
    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    // The first word of a slot holds a stream id above these flags, or 0 if it is free. Each open stream of the fence
    // has one.
    private static final long OCCUPIED_FLAG = 1;
    private static final long FENCED_FLAG = 2;
    private static final int FLAG_BITS = 2;

    /** The second word holds the offset of the outcome in its high half, and in its low half the length plus 1. */
    private static final int LOCATION_WORD = 1;

    private static final long NO_OUTCOME = 0;
    private static final int WORDS_PER_SLOT = 2;

    private final long channelId;
    private volatile Fence fence;
    private int lastStreamId;
    private long[] slots = new long[MIN_SLOT_COUNT * WORDS_PER_SLOT];
    private int occupiedCount;

    /** Its first {@link #outcomeEndOffset} bytes never change. */
    private byte[] outcomes = {};

    private int outcomeEndOffset;

    ChannelState(Fence fence) {
        this.channelId = fence.channelId();
        this.fence = fence;
        applyFence(fence);
    }

    long getChannelId() {
        return channelId;
    }

    Fence getFence() {
        return fence;
    }

    boolean admitsCommit(int streamId) {
        return streamId > lastStreamId || slots[findSlot(streamId)] == createSlot(streamId, false);
    }

    /** Loads what a commit of {@code streamId} uses into the CPU cache. The caller must store the result. */
    int prefetchStream(int streamId) {
        return (int) slots[hashStreamId(streamId)] + outcomes.length;
    }

    /** The fence must admit {@code streamId}. */
    void recordOutcome(int streamId, byte[] outcome) {
        putStream(streamId, false, appendOutcome(outcome));
    }

    Map<Integer, byte[]> findOutcomes(Iterable<Integer> streamIds) {
        ImmutableMap.Builder<Integer, byte[]> found = ImmutableMap.builder();
        for (int streamId : streamIds) {
            long location = findLocation(streamId);
            if (location != NO_OUTCOME) {
                found.put(streamId, copyOutcome(outcomes, location));
            }
        }
        return found.buildOrThrow();
    }

    /** Discards the outcomes of the streams that {@code next} fences and does not await. */
    void applyFence(Fence next) {
        fence = next;
        lastStreamId = next.lastStreamId();
        rebuildTable(next.openStreamIds().size(), (streamId, _, location) -> {
            boolean isFenced = next.isFenced(streamId);
            if (location != NO_OUTCOME && (!isFenced || next.awaitedStreamIds().contains(streamId))) {
                putStream(streamId, isFenced, location);
            }
        });
        for (int streamId : next.openStreamIds()) {
            putStream(streamId, false, findLocation(streamId));
        }
        compactOutcomes(0);
    }

    CapturedState captureState() {
        Fence capturedFence = fence;
        long[] capturedSlots = slots.clone();
        byte[] capturedOutcomes = outcomes;
        return writer -> {
            capturedFence.writeTo(writer);
            int outcomeCount = 0;
            for (int index = LOCATION_WORD; index < capturedSlots.length; index += WORDS_PER_SLOT) {
                outcomeCount += capturedSlots[index] == NO_OUTCOME ? 0 : 1;
            }
            writer.writeVarint(outcomeCount);
            visitStreams(capturedSlots, (streamId, _, location) -> {
                if (location != NO_OUTCOME) {
                    writer.writeVarint(streamId).writeArray(copyOutcome(capturedOutcomes, location));
                }
            });
        };
    }

    static ChannelState readFrom(BinaryReader reader) {
        var channel = new ChannelState(Fence.readFrom(reader));
        for (int outcomeCount = reader.readLength(); outcomeCount > 0; outcomeCount--) {
            int streamId = reader.readVarintAsInt();
            channel.putStream(streamId, channel.fence.isFenced(streamId), channel.appendOutcome(reader.readArray()));
        }
        return channel;
    }

    /** Returns the location of the copy. */
    private long appendOutcome(byte[] outcome) {
        if (outcome.length > outcomes.length - outcomeEndOffset) {
            compactOutcomes(outcome.length);
        }
        return appendBytes(outcome, 0, outcome.length);
    }

    private long appendBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, outcomes, outcomeEndOffset, length);
        long location = ((long) outcomeEndOffset << Integer.SIZE) | (length + 1);
        outcomeEndOffset += length;
        return location;
    }

    /** Moves the latest outcomes to a new array, with room for as much again and for {@code addedBytes}. */
    private void compactOutcomes(int addedBytes) {
        long liveBytes = 0;
        for (int index = LOCATION_WORD; index < slots.length; index += WORDS_PER_SLOT) {
            liveBytes += Math.max(0, getLength(slots[index]));
        }
        byte[] previous = outcomes;
        outcomes = new byte[Math.toIntExact(2 * liveBytes + addedBytes + MIN_SPARE_OUTCOME_BYTES)];
        outcomeEndOffset = 0;
        for (int index = LOCATION_WORD; index < slots.length; index += WORDS_PER_SLOT) {
            if (slots[index] != NO_OUTCOME) {
                slots[index] = appendBytes(previous, getOffset(slots[index]), getLength(slots[index]));
            }
        }
    }

    private void putStream(int streamId, boolean isFenced, long location) {
        int index = findSlot(streamId);
        if (slots[index] == 0 && 2 * occupiedCount >= getSlotCount()) {
            rebuildTable(getSlotCount(), this::putStream);
            index = findSlot(streamId);
        }
        occupiedCount += slots[index] == 0 ? 1 : 0;
        slots[index] = createSlot(streamId, isFenced);
        slots[index + LOCATION_WORD] = location;
    }

    /** Empties the table, sizes it for {@code streamCount}, and passes its former streams to {@code visitor}. */
    private void rebuildTable(int streamCount, StreamVisitor visitor) {
        long[] previousSlots = slots;
        slots = new long[Math.max(MIN_SLOT_COUNT, 2 * Integer.highestOneBit(streamCount)) * WORDS_PER_SLOT];
        occupiedCount = 0;
        visitStreams(previousSlots, visitor);
    }

    private int getSlotCount() {
        return slots.length / WORDS_PER_SLOT;
    }

    private long findLocation(int streamId) {
        return slots[findSlot(streamId) + LOCATION_WORD];
    }

    /** Returns the index of the first word of the slot of {@code streamId}, or of the free one that it would take. */
    private int findSlot(int streamId) {
        int index = hashStreamId(streamId);
        while (slots[index] != 0 && slots[index] >> FLAG_BITS != streamId) {
            index = (index + WORDS_PER_SLOT) & (slots.length - 1);
        }
        return index;
    }

    /** Uses the low bits of the product, so that the order of one table does not cluster its streams in a smaller one. */
    private int hashStreamId(int streamId) {
        return (streamId * HASH_MULTIPLIER * WORDS_PER_SLOT) & (slots.length - 1);
    }

    private static long createSlot(int streamId, boolean isFenced) {
        return ((long) streamId << FLAG_BITS) | OCCUPIED_FLAG | (isFenced ? FENCED_FLAG : 0);
    }

    private static int getOffset(long location) {
        return (int) (location >>> Integer.SIZE);
    }

    private static int getLength(long location) {
        return (int) location - 1;
    }

    private static byte[] copyOutcome(byte[] outcomes, long location) {
        return Arrays.copyOfRange(outcomes, getOffset(location), getOffset(location) + getLength(location));
    }

    private static void visitStreams(long[] slots, StreamVisitor visitor) {
        for (int index = 0; index < slots.length; index += WORDS_PER_SLOT) {
            if (slots[index] != 0) {
                visitor.visitStream(
                        (int) (slots[index] >> FLAG_BITS),
                        (slots[index] & FENCED_FLAG) != 0,
                        slots[index + LOCATION_WORD]);
            }
        }
    }

    @FunctionalInterface
    private interface StreamVisitor {
        void visitStream(int streamId, boolean isFenced, long location);
    }
}
