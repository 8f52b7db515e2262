package io.blipdb.testkit.fault.host;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One direction of the connection between two nodes, by node index. */
public record Link(int source, int destination) {
    /** Returns the links of a full mesh of {@code nodeCount} nodes that match {@code filter}. */
    public static List<Link> selectLinks(int nodeCount, Predicate<Link> filter) {
        return IntStream.range(0, nodeCount * nodeCount)
                .mapToObj(index -> new Link(index / nodeCount, index % nodeCount))
                .filter(link -> link.source != link.destination)
                .filter(filter)
                .toList();
    }

    public boolean hasEndpoint(int nodeIndex) {
        return source == nodeIndex || destination == nodeIndex;
    }
}
