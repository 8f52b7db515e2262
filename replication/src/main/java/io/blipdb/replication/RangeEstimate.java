package io.blipdb.replication;

/** The approximate contents of a key range. Overwritten versions may be counted until they are compacted. */
public record RangeEstimate(long keyCount, long sizeBytes) {}
