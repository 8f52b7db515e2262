/** Derives the cluster's binary log from the commits, keeps its files, and serves it to consumers. */
package io.blipdb.binlog.changestream;
