package io.blipdb.storage.index;

/** The contents of one slot of a node; see {@link NodeTable}. */
record NodeSlot(long prefixHigh, long prefixLow, long payload) {}
