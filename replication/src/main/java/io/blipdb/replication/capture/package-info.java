/** Passes each commit, with the values that it replaced, to a consumer on a thread of its own. */
package io.blipdb.replication.capture;
