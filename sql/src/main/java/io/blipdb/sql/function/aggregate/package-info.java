/** The built-in aggregate functions. */
package io.blipdb.sql.function.aggregate;
