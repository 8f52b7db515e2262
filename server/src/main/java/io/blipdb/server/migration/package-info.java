/** Checks whether the schema, data, accounts and settings of a MariaDB or MySQL server would carry over. */
package io.blipdb.server.migration;
