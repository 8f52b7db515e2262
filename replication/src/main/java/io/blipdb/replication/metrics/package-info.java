/** The counters and timers of the replication layer. */
package io.blipdb.replication.metrics;
