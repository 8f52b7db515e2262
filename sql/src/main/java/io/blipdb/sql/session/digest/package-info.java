/** Execution statistics by statement text, without literals. */
package io.blipdb.sql.session.digest;
