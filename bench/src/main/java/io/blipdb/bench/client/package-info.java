/** A minimal asynchronous MySQL client, and the cluster that it connects to. */
package io.blipdb.bench.client;
