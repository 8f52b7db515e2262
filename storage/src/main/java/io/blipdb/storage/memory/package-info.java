/** A store on the heap, for tests and the simulator. */
package io.blipdb.storage.memory;
