/** SQL parser, catalog, planner, executor and sessions. */
package io.blipdb.sql;
