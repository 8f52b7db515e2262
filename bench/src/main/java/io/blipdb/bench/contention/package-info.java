/** The hot event: purchase patterns in which all buyers compete for a few rows. */
package io.blipdb.bench.contention;
