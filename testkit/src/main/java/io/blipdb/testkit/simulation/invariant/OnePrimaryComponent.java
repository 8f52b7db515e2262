package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.View;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Views form a single chain, and a node is primary only through a view of that chain that includes it. */
public final class OnePrimaryComponent {
    private final NavigableMap<Long, View> viewsBySeqno = new TreeMap<>(Map.of(0L, new View(0, List.of())));

    public View getViewAt(long seqno) {
        return viewsBySeqno.headMap(seqno, true).sequencedValues().getLast();
    }

    public void checkView(long seqno, View view) {
        View previous = getViewAt(seqno);
        checkInvariant(view.id() == previous.id() + 1, OnePrimaryComponent.class, "%s follows %s", view, previous);
        viewsBySeqno.put(seqno, view);
    }

    public void checkPrimary(int nodeId, long deliveredSeqno) {
        View view = getViewAt(deliveredSeqno);
        checkInvariant(
                view.memberIds().contains(nodeId), OnePrimaryComponent.class, "node %s is primary in %s", nodeId, view);
    }
}
