/** The binary primitives of writesets, persisted state and peer messages. */
package io.blipdb.replication.codec;
