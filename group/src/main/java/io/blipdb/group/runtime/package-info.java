/** Runs the protocol core on real threads, sockets and files. */
package io.blipdb.group.runtime;
