package io.blipdb.sql.catalog;

/**
 * One column of an index.
 *
 * @param prefixLength the number of leading characters or bytes that are indexed, or 0 for all
 */
public record IndexPart(int columnPosition, int prefixLength, boolean descending) {}
