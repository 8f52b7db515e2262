/** Binds the expressions that are stored in the definition of a table, and finds what they depend on. */
package io.blipdb.sql.binder.table;
