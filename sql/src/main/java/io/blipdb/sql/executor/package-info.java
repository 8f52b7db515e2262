/** The contracts between planned statements and the session that executes them. Subpackages hold the operators. */
package io.blipdb.sql.executor;
