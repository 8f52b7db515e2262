package io.blipdb.sql.binlog;

/** Thrown at an applier that no longer owns the run. */
public final class FencedException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
