package io.blipdb.group.transport.repair;

/** Offsets in a connection's byte stream; {@code endOffset} is exclusive. */
record ByteRange(long startOffset, long endOffset) {}
