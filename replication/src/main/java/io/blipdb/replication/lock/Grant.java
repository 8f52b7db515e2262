package io.blipdb.replication.lock;

/** A granted lock without its holder. Equal ones have the same waiters, so a traversal of the wait-for graph searches those once. */
record Grant(Lock lock, GrantState state) {}
