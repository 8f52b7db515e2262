package io.blipdb.group.log;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The epoch of every retained seqno, stored as the first seqno of each epoch. */
final class EpochIndex {
    private final NavigableMap<Long, Long> epochByStartSeqno;
    private long lastEpoch;

    EpochIndex(Map<Long, Long> epochByStartSeqno) {
        this.epochByStartSeqno = new TreeMap<>(epochByStartSeqno);
        lastEpoch = getEpoch(Long.MAX_VALUE);
    }

    long getEpoch(long seqno) {
        return requireNonNull(epochByStartSeqno.floorEntry(seqno)).getValue();
    }

    long getStartSeqno(long seqno) {
        return requireNonNull(epochByStartSeqno.floorKey(seqno));
    }

    void add(LogEntry entry) {
        if (entry.epoch() != lastEpoch) {
            epochByStartSeqno.put(entry.seqno(), entry.epoch());
            lastEpoch = entry.epoch();
        }
    }

    void truncateAfter(long seqno) {
        epochByStartSeqno.tailMap(seqno, false).clear();
        lastEpoch = getEpoch(seqno);
    }

    /** Drops the epochs that end before {@code seqno}. */
    void discardBefore(long seqno) {
        epochByStartSeqno.headMap(getStartSeqno(seqno), false).clear();
    }

    void reset(long seqno, long epoch) {
        epochByStartSeqno.clear();
        epochByStartSeqno.put(seqno, epoch);
        lastEpoch = epoch;
    }

    Map<Long, Long> asMap() {
        return Collections.unmodifiableMap(epochByStartSeqno);
    }
}
