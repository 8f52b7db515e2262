/** SHOW statements and the virtual tables of the system databases. */
package io.blipdb.sql.metadata;
