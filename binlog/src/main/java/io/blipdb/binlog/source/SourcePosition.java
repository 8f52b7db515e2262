package io.blipdb.binlog.source;

/**
 * A point between two transactions of a source.
 *
 * @param usesGtids whether {@code gtidSet} decides where to resume, so that {@code file} is only informative
 */
public record SourcePosition(String file, long offset, boolean usesGtids, String gtidSet) {
    public static final int FIRST_OFFSET = 4;
}
