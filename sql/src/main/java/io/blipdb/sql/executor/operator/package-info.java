/** Relational operators that do not touch storage: joins, sorts, groups, set operations and limits. */
package io.blipdb.sql.executor.operator;
