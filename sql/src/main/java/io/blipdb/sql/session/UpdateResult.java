package io.blipdb.sql.session;

/**
 * The result of a statement that has no result set.
 *
 * @param foundRowCount replaces {@code affectedRowCount} for a client that asks for matched rather than changed rows
 */
public record UpdateResult(long affectedRowCount, long foundRowCount, long insertId, String information) {
    public static final UpdateResult EMPTY = new UpdateResult(0, 0, 0, "");
}
