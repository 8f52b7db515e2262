/** Turns the syntax of expressions, literals and data types into their bound forms. */
package io.blipdb.sql.binder;
