/** The counters of the replication layer. */
package io.blipdb.replication.metrics;
