package io.blipdb.sql.ddl.edit;

import io.blipdb.sql.catalog.QualifiedName;

/** The edit must wait until the pending schema change of a table is finished, or its lock is released. */
public final class PendingChangeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public PendingChangeException() {
        super("A table is locked by another session", null, false, false);
    }

    PendingChangeException(QualifiedName tableName) {
        super("Table " + tableName + " has a pending schema change", null, false, false);
    }
}
