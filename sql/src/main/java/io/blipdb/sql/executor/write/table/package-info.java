/** Writes single rows: column rules, index maintenance, unique keys and foreign keys. */
package io.blipdb.sql.executor.write.table;
