/** Checks of unique and foreign keys, shared by writes and schema changes. */
package io.blipdb.sql.executor.write.constraint;
