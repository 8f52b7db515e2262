/** Turns CREATE TABLE and ALTER TABLE syntax into validated table definitions. It reads and writes no stored data. */
package io.blipdb.sql.ddl.table;
