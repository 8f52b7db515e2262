/**
 * Immutable definitions of databases, tables and views, their storage in keyspace 0, and the layout of rows and index
 * entries. The records are stored as JSON, so their component names are part of the data directory format.
 */
package io.blipdb.sql.catalog;
