/** Ordered key-value snapshots, batches and checkpoints. */
package io.blipdb.storage;
