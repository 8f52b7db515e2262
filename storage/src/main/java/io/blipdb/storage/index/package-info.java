/** An ordered in-heap index that readers search without locks. */
package io.blipdb.storage.index;
