/** Caches complete key ranges of a snapshot in the heap. */
package io.blipdb.storage.cache;
