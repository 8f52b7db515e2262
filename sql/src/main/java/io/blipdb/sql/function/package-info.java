/** The built-in scalar functions. */
package io.blipdb.sql.function;
