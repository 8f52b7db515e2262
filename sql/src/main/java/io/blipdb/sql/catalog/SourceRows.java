package io.blipdb.sql.catalog;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.rowevent.RowEvent;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Row events of a source that commit in one transaction.
 *
 * @param bookkeeping makes further writes in that transaction; it precedes the events, and may run repeatedly
 */
public record SourceRows(List<RowEvent> events, BiConsumer<Transaction, Catalog> bookkeeping) {}
