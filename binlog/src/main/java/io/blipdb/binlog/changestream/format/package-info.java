/** Encodes the events of MySQL's row-format binary log. Positions depend on every byte, so a change needs a new log. */
package io.blipdb.binlog.changestream.format;
