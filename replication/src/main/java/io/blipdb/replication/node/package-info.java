/** Assembles the replication layer of one node, with or without threads. */
package io.blipdb.replication.node;
