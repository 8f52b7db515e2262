/** Functions on character and byte strings. One implementation serves both, through a view of bytes as characters. */
package io.blipdb.sql.function.string;
