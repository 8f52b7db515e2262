/** Resolves the names in a query's syntax tree and checks it, producing the relations that the optimizer plans. */
package io.blipdb.sql.planner.query;
