/** The on-sale workload, and the verification of its answers and stored rows. */
package io.blipdb.bench.onsale;
