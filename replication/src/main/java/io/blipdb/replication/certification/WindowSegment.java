package io.blipdb.replication.certification;

import com.google.common.primitives.Ints;
import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.codec.CapturedState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed writesets. The window drops a whole segment at a time, so purging removes no single keys. The
 * accesses are kept encoded, so that a flush only copies them and the garbage collector has nothing to trace.
 */
final class WindowSegment {
    /** The accesses that one committed writeset adds to the window. */
    record Entry(long seqno, List<Access> accesses) {
        static Entry readFrom(BinaryReader reader) {
            return new Entry(reader.readVarint(), reader.readList(() -> Access.readFrom(reader)));
        }
    }

    private static final int KEYSPACE_SLOT_COUNT = 64;

    private final Set<Integer> keyspaceIds = new HashSet<>();

    /** By keyspace id modulo the length. It saves most additions to {@code keyspaceIds}. */
    private final long[] lastKeyspaceIds = new long[KEYSPACE_SLOT_COUNT];

    private final BinaryWriter writer;

    // Each array is published before the count or index node that refers to its contents.
    private volatile byte[] encodedEntries = new byte[0];
    private volatile int[] entryOffsets = new int[0];

    // Set with release stores, because a volatile store waits for every CPU cache miss of the stores before it.
    private final AtomicInteger entryCount = new AtomicInteger();
    private final AtomicLong lastSeqno = new AtomicLong();
    private long weightBytes;
    private int accessCount;

    WindowSegment(@Nullable WindowSegment predecessor) {
        Arrays.fill(lastKeyspaceIds, Long.MIN_VALUE);
        this.writer = new BinaryWriter(predecessor == null ? 0 : predecessor.writer.getSizeBytes() / 8 * 9);
    }

    /** Returns the offset of each access. */
    int[] addEntry(long seqno, List<Access> accesses, long entryWeightBytes) {
        int[] accessOffsets = appendEntry(seqno, accesses);
        weightBytes += entryWeightBytes;
        accessCount += accesses.size();
        lastSeqno.setRelease(seqno);
        return accessOffsets;
    }

    /** Returns an access after {@code sinceSeqno} that matches {@code predicate}, by linear search. */
    @Nullable
    Access findAccess(long sinceSeqno, Predicate<Access> predicate) {
        for (int entryIndex = entryCount.get() - 1; entryIndex >= 0; entryIndex--) {
            var reader = new BinaryReader(encodedEntries, entryOffsets[entryIndex]);
            if (reader.readVarint() <= sinceSeqno) {
                break;
            }
            for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
                Access access = Access.readFrom(reader);
                if (predicate.test(access)) {
                    return access;
                }
            }
        }
        return null;
    }

    List<Entry> listEntries(long sinceSeqno) {
        List<Entry> entries = new ArrayList<>();
        for (int entryIndex = entryCount.get() - 1; entryIndex >= 0; entryIndex--) {
            if (new BinaryReader(encodedEntries, entryOffsets[entryIndex]).readVarint() <= sinceSeqno) {
                break;
            }
            entries.add(Entry.readFrom(new BinaryReader(encodedEntries, entryOffsets[entryIndex])));
        }
        return entries;
    }

    /** The state is an array that {@link #decodeEntries} reads. */
    CapturedState captureState() {
        byte[] header = new BinaryWriter(0).writeVarint(entryCount.get()).toByteArray();
        byte[] entries = encodedEntries;
        int sizeBytes = writer.getSizeBytes();
        return output -> output.writeVarint((long) header.length + sizeBytes)
                .writeBytes(header, header.length)
                .writeBytes(entries, sizeBytes);
    }

    static List<Entry> decodeEntries(byte[] encoding) {
        var reader = new BinaryReader(encoding);
        return reader.readList(() -> Entry.readFrom(reader));
    }

    Access decodeAccess(int offset) {
        return Access.readFrom(new BinaryReader(encodedEntries, offset));
    }

    Set<Integer> getKeyspaceIds() {
        return keyspaceIds;
    }

    long getLastSeqno() {
        return lastSeqno.get();
    }

    int getAccessCount() {
        return accessCount;
    }

    long getWeightBytes() {
        return weightBytes;
    }

    private int[] appendEntry(long seqno, List<Access> accesses) {
        int entryIndex = entryCount.get();
        int[] offsets = Ints.ensureCapacity(entryOffsets, entryIndex + 1, entryIndex);
        offsets[entryIndex] = writer.getSizeBytes();
        writer.writeVarint(seqno).writeVarint(accesses.size());
        int[] accessOffsets = new int[accesses.size()];
        for (int accessIndex = 0; accessIndex < accessOffsets.length; accessIndex++) {
            accessOffsets[accessIndex] = writer.getSizeBytes();
            accesses.get(accessIndex).writeTo(writer);
            addKeyspace(Keys.getKeyspaceId(accesses.get(accessIndex).key()));
        }
        if (encodedEntries.length < writer.getBackingArray().length || entryOffsets.length < offsets.length) {
            encodedEntries = writer.getBackingArray();
            entryOffsets = offsets;
        }
        entryCount.setRelease(entryIndex + 1);
        return accessOffsets;
    }

    private void addKeyspace(int keyspaceId) {
        int slot = keyspaceId & (KEYSPACE_SLOT_COUNT - 1);
        if (lastKeyspaceIds[slot] != keyspaceId) {
            lastKeyspaceIds[slot] = keyspaceId;
            keyspaceIds.add(keyspaceId);
        }
    }
}
