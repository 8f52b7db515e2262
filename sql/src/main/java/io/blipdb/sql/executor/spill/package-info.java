/** Temporary files for the rows that sorts, groups and joins cannot keep in memory. */
package io.blipdb.sql.executor.spill;
