/** The production store, on RocksDB. */
package io.blipdb.storage.rocks;
