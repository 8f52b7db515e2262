/** Absorbs writes in the heap, and passes them to a backing store in large sorted batches. */
package io.blipdb.storage.buffer;
