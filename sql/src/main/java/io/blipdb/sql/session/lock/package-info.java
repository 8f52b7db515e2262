/** Cluster-wide named locks, for GET_LOCK and LOCK TABLES. */
package io.blipdb.sql.session.lock;
