package io.blipdb.replication.apply;

import io.blipdb.group.Delivery;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.lock.LockManager;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Decodes writesets in small groups. Another core wrote their payloads, and the window has left the CPU cache since the
 * last batch. One writeset at a time would take those misses one after another, whereas a group overlaps them.
 */
final class WritesetDecoder {
    static final int GROUP_SIZE = 16;

    private static final int CACHE_LINE_BYTES = 64;

    /** The CPU's own prefetcher covers the rest of a longer payload. */
    private static final int MAX_PREFETCHED_BYTES = 2048;

    /** Java has no prefetch, and the compiler removes a load whose result is not stored. */
    private final int[] prefetchResults = new int[GROUP_SIZE];

    /** Returns the writesets among at most GROUP_SIZE {@code deliveries}, which {@code certifier} is about to certify. */
    Iterator<Writeset> decodeWritesets(List<Delivery> deliveries, Certifier certifier, LockManager locks) {
        List<byte[]> payloads = new ArrayList<>(deliveries.size());
        for (Delivery delivery : deliveries) {
            if (delivery instanceof Delivery.Message message) {
                payloads.add(message.payload());
            }
        }
        for (int index = 0; index < payloads.size(); index++) {
            prefetchResults[index] = prefetchPayload(payloads.get(index));
        }
        List<Writeset> writesets = new ArrayList<>(payloads.size());
        for (byte[] payload : payloads) {
            if (Writeset.isWriteset(payload)) {
                writesets.add(Writeset.decode(payload));
            }
        }
        for (int index = 0; index < writesets.size(); index++) {
            CommitTag tag = writesets.get(index).tag();
            prefetchResults[index] = tag == null ? 0 : certifier.getChannels().prefetchStream(tag);
        }
        certifier.getWindow().prefetchSearches(writesets);
        locks.prefetchCommits(writesets);
        return writesets.iterator();
    }

    private static int prefetchPayload(byte[] payload) {
        int sum = 0;
        for (int offset = 0; offset < Math.min(payload.length, MAX_PREFETCHED_BYTES); offset += CACHE_LINE_BYTES) {
            sum += payload[offset];
        }
        return sum;
    }
}
