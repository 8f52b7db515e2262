/** The statements that define databases, tables, views and accounts. */
package io.blipdb.sql.ddl;
