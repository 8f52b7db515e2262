/** Atomic changes of the catalog, as certified transactions. */
package io.blipdb.sql.ddl.edit;
