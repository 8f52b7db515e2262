/** Generates open-loop or closed-loop load for any workload, and records its latencies. */
package io.blipdb.bench.load;
