package io.blipdb.replication;

/** A position in the writes of one transaction. It holds no resources and needs no release. */
public record Savepoint(int writeCount) {}
