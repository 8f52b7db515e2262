/** The snapshots that the applier publishes, and the waits for them: the read barrier and batched completions. */
package io.blipdb.replication.snapshot;
