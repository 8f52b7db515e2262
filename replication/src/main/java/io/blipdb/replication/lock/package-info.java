/** Row and range locks: a table that every node derives from the log, and each node's side of it. */
package io.blipdb.replication.lock;
