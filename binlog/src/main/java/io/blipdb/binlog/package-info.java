/** Writes the cluster's binary log, and follows that of an external source. */
package io.blipdb.binlog;
