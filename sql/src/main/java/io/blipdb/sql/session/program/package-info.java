/** The state of running stored programs, and the results of their statements. The session executes those. */
package io.blipdb.sql.session.program;
