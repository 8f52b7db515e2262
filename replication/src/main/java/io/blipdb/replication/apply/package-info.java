/** Certifies the delivered writesets, applies them to the store and decides when it is flushed. */
package io.blipdb.replication.apply;
