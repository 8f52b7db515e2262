/** Reads the row-format binary log of a MySQL or MariaDB server as whole transactions. */
package io.blipdb.binlog.source;
