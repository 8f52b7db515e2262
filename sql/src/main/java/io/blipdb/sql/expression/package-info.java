/** Bound expressions: immutable evaluator trees, specialised for their operand types by the binder. */
package io.blipdb.sql.expression;
