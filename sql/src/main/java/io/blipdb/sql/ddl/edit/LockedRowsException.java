package io.blipdb.sql.ddl.edit;

import com.google.common.collect.ImmutableSet;
import java.util.Set;

/** An edit did not get its {@link CatalogEditor#lockTable table locks}, and may try again after a {@link RowLockWait}. */
public final class LockedRowsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ImmutableSet<Integer> keyspaceIds;

    LockedRowsException(Set<Integer> keyspaceIds) {
        super("Another transaction holds a lock in the keyspaces " + keyspaceIds, null, false, false);
        this.keyspaceIds = ImmutableSet.copyOf(keyspaceIds);
    }

    Set<Integer> getKeyspaceIds() {
        return keyspaceIds;
    }
}
