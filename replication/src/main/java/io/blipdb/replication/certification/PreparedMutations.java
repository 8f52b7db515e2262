package io.blipdb.replication.certification;

import com.google.common.collect.ForwardingList;
import com.google.common.collect.Lists;
import io.blipdb.replication.Keys;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.PreparedWrite;
import java.util.ArrayList;
import java.util.List;

/** The mutations of a large writeset, nearly all of which are already in a write that the store applies at once. */
final class PreparedMutations extends ForwardingList<Mutation> {
    private static final int PART_MUTATION_COUNT = 512;

    private final List<Mutation> mutations;
    private final PreparedWrite write;
    private final List<Mutation> remainingMutations = new ArrayList<>();

    PreparedMutations(List<Mutation> mutations, PreparedWrite write) {
        this.mutations = mutations;
        this.write = write;
        for (List<Mutation> part : Lists.partition(mutations, PART_MUTATION_COUNT)) {
            List<Mutation> prepared = new ArrayList<>(part.size());
            for (Mutation mutation : part) {
                int keyspaceId = Keys.getKeyspaceId(mutation.key());
                boolean needsCertifier =
                        keyspaceId == Keys.MAXIMUM_KEYSPACE_ID || keyspaceId == Keys.CATALOG_KEYSPACE_ID;
                (needsCertifier ? remainingMutations : prepared).add(mutation);
            }
            write.addMutations(prepared);
        }
    }

    PreparedWrite getWrite() {
        return write;
    }

    /** Returns the mutations whose effect depends on the position in the order. They are in keyspaces of their own. */
    List<Mutation> getRemainingMutations() {
        return remainingMutations;
    }

    @Override
    protected List<Mutation> delegate() {
        return mutations;
    }
}
