package io.blipdb.replication;

/** A key, or the start of a range, on which transactions have conflicted since the process started. */
public record HotKey(byte[] key, long conflictCount) {}
