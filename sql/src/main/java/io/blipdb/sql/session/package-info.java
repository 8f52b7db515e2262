/** The SQL engine and its sessions: transaction state, the plan cache, and the scheduling of statements. */
package io.blipdb.sql.session;
