package io.blipdb.replication.certification;

import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Consecutive committed writesets. The window drops a whole segment at a time, so purging removes no single keys. */
final class WindowSegment {
    /** The accesses that one committed writeset adds to the window. */
    record Entry(long seqno, List<Access> accesses) {
        static Entry readFrom(BinaryReader reader) {
            return new Entry(reader.readVarint(), reader.readList(() -> Access.readFrom(reader)));
        }

        void writeTo(BinaryWriter writer) {
            writer.writeVarint(seqno).writeList(accesses, access -> access.writeTo(writer));
        }
    }

    private final PrefixIndex index;
    private final Set<Integer> keyspaceIds = new HashSet<>();
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private volatile long lastSeqno;
    private long weightBytes;
    private byte @Nullable [] sealedEncoding;

    WindowSegment(PrefixIndex index) {
        this.index = index;
    }

    void addEntry(Entry entry, long entryWeightBytes) {
        for (Access access : entry.accesses()) {
            index.addAccess(access, entry.seqno());
            keyspaceIds.add(Keys.getKeyspaceId(access.key()));
        }
        entries.add(entry);
        weightBytes += entryWeightBytes;
        lastSeqno = entry.seqno();
    }

    /** Encodes the full segment now, while it is in the CPU cache, so that a flush only concatenates arrays. */
    void seal() {
        sealedEncoding = encodeEntries();
    }

    byte[] encodeEntries() {
        if (sealedEncoding != null) {
            return sealedEncoding;
        }
        var writer = new BinaryWriter((int) (weightBytes / 4));
        writer.writeList(entries, entry -> entry.writeTo(writer));
        return writer.toByteArray();
    }

    static List<Entry> decodeEntries(byte[] encoding) {
        var reader = new BinaryReader(encoding);
        return reader.readList(() -> Entry.readFrom(reader));
    }

    Set<Integer> getKeyspaceIds() {
        return keyspaceIds;
    }

    PrefixIndex getIndex() {
        return index;
    }

    Iterable<Entry> getEntries() {
        return entries;
    }

    long getLastSeqno() {
        return lastSeqno;
    }

    long getWeightBytes() {
        return weightBytes;
    }
}
