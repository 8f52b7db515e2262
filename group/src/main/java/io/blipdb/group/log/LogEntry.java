package io.blipdb.group.log;

/** One entry of the total order. {@code payload} is opaque to the log and is never modified. */
public record LogEntry(long seqno, long epoch, byte[] payload) {}
