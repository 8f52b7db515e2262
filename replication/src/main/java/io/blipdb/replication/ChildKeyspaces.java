package io.blipdb.replication;

/** Tells which keyspaces hold the foreign key children of the rows that a statement locks. */
@FunctionalInterface
public interface ChildKeyspaces {
    /** The safe answer if the foreign keys are unknown. */
    ChildKeyspaces ALL = (_, _) -> true;

    boolean isChild(int parentKeyspaceId, int keyspaceId);
}
