/** Command-line entry point and release archive. */
package io.blipdb.distribution;
