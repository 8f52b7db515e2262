/**
 * Schema changes that must visit every row, executed while the table is being written.
 *
 * <p>One transaction records the target definition as the table's pending change. Every writer certifies the table's
 * descriptor, so each write that commits later has also maintained the target through a {@code RowChangeListener}.
 * Small transactions then backfill and validate the older rows, and a last one publishes the target.
 */
package io.blipdb.sql.ddl.online;
