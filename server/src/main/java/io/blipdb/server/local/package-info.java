/** A cluster of node processes on one machine, for trials, demos and tests. */
package io.blipdb.server.local;
