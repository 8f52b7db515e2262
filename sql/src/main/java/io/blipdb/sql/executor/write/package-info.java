/** Executes INSERT, REPLACE, UPDATE, DELETE and LOAD DATA. */
package io.blipdb.sql.executor.write;
