package io.blipdb.replication.certification;

import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * For each keyspace, the last seqno whose accesses have left the window. Tracking it per keyspace lets a long
 * transaction on a quiet table be certified however busy the other tables are. Immutable.
 *
 * @param defaultSeqno the horizon of keyspaces without an entry
 * @param maxSeqno the largest horizon of any keyspace
 */
record Horizon(Map<Integer, Long> seqnoByKeyspace, long defaultSeqno, long maxSeqno) {
    static final Horizon INITIAL = new Horizon(Map.of(), 0, 0);

    private static final int MAX_KEYSPACE_COUNT = 1024;

    Horizon advanceTo(long seqno, Set<Integer> keyspaceIds) {
        long newMaxSeqno = Math.max(maxSeqno, seqno);
        Map<Integer, Long> advanced = new TreeMap<>(seqnoByKeyspace);
        keyspaceIds.forEach(keyspaceId -> advanced.put(keyspaceId, Math.max(seqno, getSeqno(keyspaceId))));
        return advanced.size() > MAX_KEYSPACE_COUNT
                ? new Horizon(Map.of(), newMaxSeqno, newMaxSeqno)
                : new Horizon(advanced, defaultSeqno, newMaxSeqno);
    }

    long getSeqno(int keyspaceId) {
        return seqnoByKeyspace.getOrDefault(keyspaceId, defaultSeqno);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeList(
                seqnoByKeyspace.entrySet(),
                entry -> writer.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
        writer.writeVarint(defaultSeqno).writeVarint(maxSeqno);
    }

    static Horizon readFrom(BinaryReader reader) {
        Map<Integer, Long> seqnoByKeyspace = new TreeMap<>();
        for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
            seqnoByKeyspace.put(reader.readVarintAsInt(), reader.readVarint());
        }
        return new Horizon(seqnoByKeyspace, reader.readVarint(), reader.readVarint());
    }
}
