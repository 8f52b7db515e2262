package io.blipdb.sql.ddl.edit;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.3.0 copied a table under its row locks, and recorded the former keyspaces of each index. A routed transaction can
 * hold such locks across the upgrade, so each node moves them to the current keyspaces before its first statement. Thread-safe.
 */
public final class FormerKeyspaceLocks {
    private final TransactionManager manager;
    private @Nullable CompletableFuture<?> move;
    private volatile boolean areMoved;

    public FormerKeyspaceLocks(TransactionManager manager) {
        this.manager = manager;
    }

    /** Starts the move if that is necessary, and returns its future. Returns null if no statement has to wait. */
    public @Nullable CompletableFuture<?> moveLocks() {
        return areMoved ? null : startMove();
    }

    private synchronized @Nullable CompletableFuture<?> startMove() {
        if (manager.getLockHolderIdsByKeyspace().isEmpty()) {
            areMoved = true;
            return null;
        }
        if (move == null || move.isCompletedExceptionally()) {
            move = CompletableFuture.runAsync(
                    () -> areMoved = manager.executeBlocking(this::replaceKeyspaces), Thread::startVirtualThread);
        }
        return move;
    }

    private boolean replaceKeyspaces(Transaction transaction) {
        Set<Integer> lockedIds = manager.getLockHolderIdsByKeyspace().keySet();
        Map<Integer, Integer> newIdsByOldId = readCurrentIdsByFormerId(transaction);
        newIdsByOldId.keySet().retainAll(lockedIds);
        if (!newIdsByOldId.isEmpty()) {
            BlockingTransactions.awaitCompletion(transaction.getLockOwnership().replaceLockKeyspaces(newIdsByOldId));
        }
        return true;
    }

    private static Map<Integer, Integer> readCurrentIdsByFormerId(Transaction transaction) {
        Map<Integer, Integer> currentIds = new HashMap<>();
        try (Cursor cursor = transaction.scanCatalog(
                Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID), Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID))) {
            while (cursor.next()) {
                if (CatalogKeys.isTableKey(cursor.getKey())) {
                    for (Index index : CatalogCodec.decodeRecord(cursor.getValue(), TableDefinition.class)
                            .indexes()) {
                        index.formerKeyspaceIds().forEach(formerId -> currentIds.put(formerId, index.keyspaceId()));
                    }
                }
            }
        }
        return currentIds;
    }
}
