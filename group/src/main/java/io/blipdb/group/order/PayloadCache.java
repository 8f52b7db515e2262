package io.blipdb.group.order;

import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.LogEntry;
import java.util.LinkedHashMap;
import java.util.List;

/** Holds the fragments that origins have sent until the sequencer's references to them arrive. */
final class PayloadCache {

    /** The epoch counts, because around a handover both sequencers may refer to one fragment. */
    private record FragmentId(long epoch, int originId, long joinViewId, long counter) {
        FragmentId(long epoch, byte[] fragment) {
            this(
                    epoch,
                    Payloads.getOriginId(fragment),
                    Payloads.getJoinViewId(fragment),
                    Payloads.getCounter(fragment));
        }
    }

    private final LinkedHashMap<FragmentId, byte[]> fragments = new LinkedHashMap<>();
    private final long maxSizeBytes;
    private long sizeBytes;

    PayloadCache(long maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
    }

    void addFragments(long epoch, List<byte[]> newFragments) {
        for (byte[] fragment : newFragments) {
            sizeBytes += fragments.put(new FragmentId(epoch, fragment), fragment) == null ? fragment.length : 0;
        }
        while (sizeBytes > maxSizeBytes) {
            sizeBytes -= fragments.pollFirstEntry().getValue().length;
        }
    }

    /** Returns {@code entry} with the fragment that it refers to, which leaves the cache, or else unchanged. */
    LogEntry resolveEntry(LogEntry entry) {
        byte[] fragment = Payloads.isReference(entry.payload())
                ? fragments.remove(new FragmentId(entry.epoch(), entry.payload()))
                : null;
        if (fragment == null) {
            return entry;
        }
        sizeBytes -= fragment.length;
        return new LogEntry(entry.seqno(), entry.epoch(), fragment);
    }
}
