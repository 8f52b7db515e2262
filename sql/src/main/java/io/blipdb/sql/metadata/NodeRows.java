package io.blipdb.sql.metadata;

import com.google.common.collect.ImmutableSortedMap;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.Progress;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.SessionMetadata;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The rows that describe the sessions and activity of this node. */
final class NodeRows {
    private NodeRows() {}

    static void addVariables(Map<String, String> variables, RowList rows) {
        ImmutableSortedMap.copyOf(variables, String.CASE_INSENSITIVE_ORDER).forEach(rows::addRow);
    }

    static void addUserVariables(MetadataSource source, RowList rows) {
        long connectionId = source.context().getSession().getConnectionId();
        source.getSession().getUserVariables().forEach((name, value) -> rows.addRow(connectionId, name, value));
    }

    /** Without the PROCESS privilege, an account sees only the connections of its own user name. */
    static void addConnections(MetadataSource source, RowList rows) {
        Account account = source.getAccount();
        for (SessionMetadata.Connection connection : source.getSession().getConnections()) {
            if (connection.user().equals(account.name().user())
                    || account.hasPrivilege(Privilege.PROCESS, PrivilegeScope.GLOBAL)) {
                rows.addRow(
                        connection.id(),
                        connection.user(),
                        connection.host(),
                        connection.database(),
                        connection.command(),
                        connection.elapsedSeconds(),
                        connection.state(),
                        connection.statementText(),
                        connection.nodeName());
            }
        }
    }

    static void addSchemaChanges(MetadataSource source, RowList rows) {
        source.context().requireWorkerThread();
        try (Transaction snapshot = source.manager().beginLocalRead()) {
            for (Table table : source.getTables()) {
                SchemaChange change = table.getPendingChange();
                Progress progress = change == null ? null : Progress.readFrom(snapshot, change.id());
                if (change != null && progress != null) {
                    rows.addRow(
                            change.id(),
                            table.getDatabaseName(),
                            table.getName(),
                            Instant.ofEpochSecond(TimeUnit.MILLISECONDS.toSeconds(change.startEpochMillis())),
                            progress.phase().name(),
                            progress.rowCount(),
                            source.estimateIndex(table.getPrimaryIndex()).keyCount(),
                            null);
                } else if (OutdatedValues.awaitsMigration(table)) {
                    MigrationFailure failure = OutdatedValues.findFailure(table);
                    rows.addRow(
                            null,
                            table.getDatabaseName(),
                            table.getName(),
                            null,
                            failure == null ? "MIGRATION_QUEUED" : "MIGRATION_FAILED",
                            0L,
                            source.estimateIndex(table.getPrimaryIndex()).keyCount(),
                            failure == null ? null : failure.message());
                }
            }
        }
    }
}
