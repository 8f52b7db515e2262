/** Applies the binary log of an external source exactly once, on whichever node currently owns that task. */
package io.blipdb.binlog.follower;
