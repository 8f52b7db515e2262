package io.blipdb.replication.certification;

import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The accesses that were committed after one seqno, in an interval tree for each kind. Immutable. */
final class SortedAccesses {
    private record Committed(Access access, long seqno) {}

    /** The last three fields summarize the subtree. */
    private static final class Node {
        final Committed committed;
        final @Nullable Node left;
        final @Nullable Node right;
        byte[] maxEnd;
        long columnMask;
        long maxSeqno;

        Node(List<Committed> sorted, int startIndex, int endIndex) {
            int middleIndex = (startIndex + endIndex) >>> 1;
            committed = sorted.get(middleIndex);
            left = startIndex < middleIndex ? new Node(sorted, startIndex, middleIndex) : null;
            right = middleIndex + 1 < endIndex ? new Node(sorted, middleIndex + 1, endIndex) : null;
            maxEnd = committed.access().getExclusiveEnd();
            columnMask = committed.access().columnMask();
            maxSeqno = committed.seqno();
            addSummary(left);
            addSummary(right);
        }

        private void addSummary(@Nullable Node child) {
            if (child != null) {
                maxEnd = Arrays.compareUnsigned(child.maxEnd, maxEnd) > 0 ? child.maxEnd : maxEnd;
                columnMask |= child.columnMask;
                maxSeqno = Math.max(maxSeqno, child.maxSeqno);
            }
        }
    }

    private final List<Node> roots;
    private final long sinceSeqno;

    SortedAccesses(List<WindowSegment.Entry> entries, long sinceSeqno) {
        this.sinceSeqno = sinceSeqno;
        this.roots = entries.stream()
                .flatMap(entry -> entry.accesses().stream().map(access -> new Committed(access, entry.seqno())))
                .sorted(Comparator.comparing(committed -> committed.access().key(), Arrays::compareUnsigned))
                .collect(groupingBy(committed -> committed.access().kind()))
                .values()
                .stream()
                .map(sorted -> new Node(sorted, 0, sorted.size()))
                .toList();
    }

    long getSinceSeqno() {
        return sinceSeqno;
    }

    /** Returns whether an access after {@code probeSeqno} fails {@code probe}. */
    boolean hasConflict(Access probe, long probeSeqno) {
        byte[] probeEnd = probe.getExclusiveEnd();
        return roots.stream().anyMatch(root -> hasConflict(root, probe, probeEnd, probeSeqno));
    }

    private static boolean hasConflict(@Nullable Node node, Access probe, byte[] probeEnd, long probeSeqno) {
        if (node == null) {
            return false;
        }
        Access access = node.committed.access();
        if (node.maxSeqno <= probeSeqno
                || !probe.kind().conflictsAfter(probe.columnMask(), access.kind(), node.columnMask)
                || Arrays.compareUnsigned(node.maxEnd, probe.key()) <= 0) {
            return false;
        }
        return hasConflict(node.left, probe, probeEnd, probeSeqno)
                || (Arrays.compareUnsigned(access.key(), probeEnd) < 0
                        && ((node.committed.seqno() > probeSeqno && probe.conflictsAfter(access))
                                || hasConflict(node.right, probe, probeEnd, probeSeqno)));
    }
}
