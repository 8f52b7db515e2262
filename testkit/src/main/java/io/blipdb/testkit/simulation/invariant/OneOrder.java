package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Every process delivers the same events at the same seqnos, and skips none. */
public final class OneOrder {
    private final NavigableMap<Long, OrderedEvent> order = new TreeMap<>();
    private long highestSeqno;

    public long getHighestSeqno() {
        return highestSeqno;
    }

    /** Checks the {@code events} of a batch that covers {@code (afterSeqno, lastSeqno]}, and returns the new ones. */
    public NavigableMap<Long, OrderedEvent> checkBatch(
            int nodeId, long afterSeqno, long lastSeqno, NavigableMap<Long, OrderedEvent> events) {
        checkInvariant(
                lastSeqno > afterSeqno,
                OneOrder.class,
                "node %s moved from seqno %s to %s",
                nodeId,
                afterSeqno,
                lastSeqno);
        Map<Long, OrderedEvent> expected = order.subMap(afterSeqno, false, lastSeqno, true);
        checkInvariant(
                expected.equals(events.headMap(highestSeqno, true)),
                OneOrder.class,
                "node %s delivered %s where others delivered %s",
                nodeId,
                events,
                expected);
        NavigableMap<Long, OrderedEvent> newEvents = events.tailMap(highestSeqno, false);
        order.putAll(newEvents);
        highestSeqno = Math.max(highestSeqno, lastSeqno);
        return newEvents;
    }
}
