/** Heavy clients, which run beside an on-sale so that its latency shows how well the cluster isolates them. */
package io.blipdb.bench.neighbor;
