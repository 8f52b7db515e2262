/** Full copies of the store between nodes, for a node that no log reaches back to. */
package io.blipdb.replication.fullcopy;
