/** The files of the audit log. Sessions decide what to record. */
package io.blipdb.sql.audit;
