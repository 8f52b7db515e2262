/** Errors and warnings as MySQL clients expect them. */
package io.blipdb.sql.error;
