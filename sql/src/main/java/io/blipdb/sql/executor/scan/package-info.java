/** Operators that read and lock stored rows, and the computation of their key ranges. */
package io.blipdb.sql.executor.scan;
