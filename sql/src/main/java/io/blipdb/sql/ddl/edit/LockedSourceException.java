package io.blipdb.sql.ddl.edit;

/** The query of CREATE TABLE ... SELECT must wait for a table lock, and first release the locks of its transaction. */
public final class LockedSourceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LockedSourceException() {
        super("A table of the query is locked by another session", null, false, false);
    }
}
