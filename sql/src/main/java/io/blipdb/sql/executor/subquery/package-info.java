/** Expressions that run a subquery. Their row argument is the statement's frame. */
package io.blipdb.sql.executor.subquery;
