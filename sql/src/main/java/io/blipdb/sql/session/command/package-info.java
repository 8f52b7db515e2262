/** The statements that act on a session: SET, USE, transaction control, KILL, LOCK TABLES and PREPARE. */
package io.blipdb.sql.session.command;
