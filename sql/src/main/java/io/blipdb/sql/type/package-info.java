/** SQL types, the Java representation of their values, collations and comparison. */
package io.blipdb.sql.type;
