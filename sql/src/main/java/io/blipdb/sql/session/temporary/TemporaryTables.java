package io.blipdb.sql.session.temporary;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TemporarySchema;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.sequence.AutoIncrementSequence;
import io.blipdb.sql.executor.write.sequence.MemoryCounter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The temporary tables of one session. They live in its node's heap, and nothing about them is replicated. */
public final class TemporaryTables {
    private static final long DEFINITION_BYTES_PER_ENCODED_BYTE = 4;

    private final Runnable schemaListener;
    private final Map<Table, AutoIncrementSequence> sequences = new HashMap<>();
    private TemporarySchema schema = TemporarySchema.EMPTY;
    private @Nullable TemporaryStore store;
    private int nextId = CatalogKeys.FIRST_TEMPORARY_KEYSPACE_ID;

    /** {@code schemaListener} runs after each change of {@link #getSchema()}. */
    public TemporaryTables(Runnable schemaListener) {
        this.schemaListener = schemaListener;
    }

    public TemporarySchema getSchema() {
        return schema;
    }

    /** Extends {@code transaction} to the temporary tables. A session that has never had one pays nothing. */
    public Transaction attachTo(Transaction transaction) {
        return store == null ? transaction : new RoutingTransaction(transaction, store);
    }

    public AutoIncrementSequence getSequence(Table table) {
        return requireNonNull(sequences.get(table));
    }

    /** Drops all tables. The session must have no open transaction. */
    public void clear() {
        if (store != null) {
            store.releaseAllMemory();
            store = null;
            sequences.clear();
            setSchema(TemporarySchema.EMPTY);
        }
    }

    public TemporaryStore getStore() {
        if (store == null) {
            store = new TemporaryStore();
        }
        return store;
    }

    public int allocateId() {
        nextId = Math.incrementExact(nextId);
        return nextId - 1;
    }

    public void addTable(Table table, AutoIncrementSequence sequence) {
        if (!table.getForeignKeys().isEmpty()) {
            throw new SqlException(ErrorCode.CANNOT_ADD_FOREIGN);
        }
        getStore().reserveMemory(estimateDefinitionBytes(table));
        sequences.put(table, sequence);
        setSchema(schema.withTable(table.getQualifiedName(), table));
    }

    /** Drops {@code table}, but not a replacement that already has its name. */
    public void dropTable(Table table) {
        getStore().reserveMemory(-estimateDefinitionBytes(table));
        getStore().dropEntries(table);
        sequences.remove(table);
        if (table.equals(schema.findTable(table.getQualifiedName()))) {
            setSchema(schema.withTable(table.getQualifiedName(), null));
        }
    }

    /** Creates a sequence over a counter in memory, which starts at {@code firstValue}. */
    public static AutoIncrementSequence createSequence(@Nullable Long firstValue) {
        return new AutoIncrementSequence(new MemoryCounter(firstValue == null || firstValue == 0 ? 1 : firstValue));
    }

    private void setSchema(TemporarySchema newSchema) {
        schema = newSchema;
        schemaListener.run();
    }

    private static long estimateDefinitionBytes(Table table) {
        return DEFINITION_BYTES_PER_ENCODED_BYTE * CatalogCodec.encodeRecord(table.getDefinition()).length;
    }
}
