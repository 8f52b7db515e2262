/** The stored formats of index keys and rows. Both are part of the data directory format. */
package io.blipdb.sql.type.codec;
