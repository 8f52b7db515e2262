package io.blipdb.binlog.follower;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import io.blipdb.binlog.source.SourceConnection;
import io.blipdb.binlog.source.SourcePosition;
import io.blipdb.binlog.source.SourceSettings;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.binlog.FencedException;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state of the follower, as one transaction sees it. */
record FollowerRecords(Transaction transaction) {
    private static final byte[] CONTROL_KEY = encodeKey('c');
    private static final byte[] PROGRESS_KEY = encodeKey('p');
    private static final byte[] HEARTBEAT_KEY = encodeKey('h');
    private static final byte[] SOURCE_TABLES_KEY = encodeKey('t');
    private static final byte[] FIRST_CONNECTION_KEY = encodeKey('f');

    /**
     * Every commit of an applier certifies this record, so changing it fences that applier.
     *
     * @param run null while replication is stopped
     * @param errorNumber why it stopped, or 0
     */
    record Control(SourceSettings source, @Nullable Run run, int errorNumber, String errorMessage) {
        Control withRun(@Nullable Run newRun) {
            return new Control(source, newRun, 0, "");
        }

        boolean isOwnedBy(long token) {
            return run != null && run.ownerToken() == token;
        }
    }

    /**
     * @param account whose privileges apply
     * @param ownerToken new for each applier; 0, as is {@code clusterId}, until a node has claimed the run
     */
    record Run(AccountIdentity account, long ownerToken, long clusterId) {}

    /** @param definition set once the definition of the transaction at {@code position} has committed its first step */
    record Progress(SourcePosition position, @Nullable StartedDefinition definition) {}

    /** @param fingerprint that of the tables called {@code tableNames}, each a database and a name, before the change */
    record StartedDefinition(String gtid, List<List<String>> tableNames, String fingerprint) {}

    /** @param connectionError why the last attempt ended, until a connection succeeds */
    record Heartbeat(long count, String nodeName, boolean connected, long lagSeconds, String connectionError) {}

    @Nullable
    Control findControl() {
        return findRecord(CONTROL_KEY, Control.class);
    }

    /** Makes the commit depend on {@code token} still owning the run. */
    Control requireOwner(long token) {
        Control control = findControl();
        if (control == null || !control.isOwnedBy(token)) {
            throw new FencedException();
        }
        transaction.requireUnchanged(CONTROL_KEY);
        return control;
    }

    Progress getProgress() {
        Progress progress = findRecord(PROGRESS_KEY, Progress.class);
        return progress != null
                ? progress
                : new Progress(new SourcePosition("", SourcePosition.FIRST_OFFSET, false, ""), null);
    }

    @Nullable
    Heartbeat findHeartbeat() {
        return findRecord(HEARTBEAT_KEY, Heartbeat.class);
    }

    SourceTables getSourceTables() {
        return requireNonNullElse(findRecord(SOURCE_TABLES_KEY, SourceTables.class), SourceTables.EMPTY);
    }

    /** Returns the follower's first connection since its position was set. It has seen all events of any later session. */
    @Nullable
    SourceConnection findFirstConnection() {
        return findRecord(FIRST_CONNECTION_KEY, SourceConnection.class);
    }

    void putFirstConnection(SourceConnection connection) {
        transaction.put(FIRST_CONNECTION_KEY, CatalogCodec.encodeRecord(connection), ColumnMask.ALL);
    }

    void deleteFirstConnection() {
        transaction.delete(FIRST_CONNECTION_KEY);
    }

    void putSourceTables(SourceTables tables) {
        transaction.put(SOURCE_TABLES_KEY, CatalogCodec.encodeRecord(tables), ColumnMask.ALL);
    }

    void putControl(Control control) {
        transaction.put(CONTROL_KEY, CatalogCodec.encodeRecord(control), ColumnMask.ALL);
    }

    void putProgress(Progress progress) {
        transaction.put(PROGRESS_KEY, CatalogCodec.encodeRecord(progress), ColumnMask.ALL);
    }

    void putHeartbeat(Heartbeat heartbeat) {
        transaction.put(HEARTBEAT_KEY, CatalogCodec.encodeRecord(heartbeat), ColumnMask.ALL);
    }

    void deleteHeartbeat() {
        transaction.delete(HEARTBEAT_KEY);
    }

    void deleteAll() {
        List.of(CONTROL_KEY, PROGRESS_KEY, HEARTBEAT_KEY, SOURCE_TABLES_KEY, FIRST_CONNECTION_KEY)
                .forEach(transaction::delete);
    }

    private <T extends Record> @Nullable T findRecord(byte[] key, Class<T> type) {
        byte[] value = transaction.get(key, ColumnMask.ALL, LockMode.PLAIN);
        return value == null ? null : CatalogCodec.decodeRecord(value, type);
    }

    private static byte[] encodeKey(char kind) {
        return Bytes.concat(Keys.getKeyspaceStart(CatalogKeys.FOLLOWER_KEYSPACE_ID), new byte[] {(byte) kind});
    }
}
