/** Assembles the protocol core, a single-threaded state machine with no I/O, clock or threads of its own. */
package io.blipdb.group.protocol;
