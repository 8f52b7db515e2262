/** The SQL operators: arithmetic, comparison, logic, pattern matching, CASE and CAST. */
package io.blipdb.sql.expression.operator;
