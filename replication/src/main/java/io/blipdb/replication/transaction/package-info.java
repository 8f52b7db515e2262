/** A running transaction: its snapshot, buffered writes, recorded reads and row locks. */
package io.blipdb.replication.transaction;
