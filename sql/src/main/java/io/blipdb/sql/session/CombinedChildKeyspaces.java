package io.blipdb.sql.session;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.blipdb.replication.ChildKeyspaces;
import org.jspecify.annotations.Nullable;

/** The foreign keys of a statement together with those of its triggers and functions, whose locks share one request. */
record CombinedChildKeyspaces(ImmutableSet<ChildKeyspaces> parts) implements ChildKeyspaces {
    /** Returns null if both arguments are. */
    static @Nullable ChildKeyspaces combineKeyspaces(@Nullable ChildKeyspaces first, @Nullable ChildKeyspaces second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        return new CombinedChildKeyspaces(
                Sets.union(listParts(first), listParts(second)).immutableCopy());
    }

    @Override
    public boolean isChild(int parentKeyspaceId, int keyspaceId) {
        return parts.stream().anyMatch(part -> part.isChild(parentKeyspaceId, keyspaceId));
    }

    private static ImmutableSet<ChildKeyspaces> listParts(ChildKeyspaces children) {
        return children instanceof CombinedChildKeyspaces combined ? combined.parts : ImmutableSet.of(children);
    }
}
