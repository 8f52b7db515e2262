package io.blipdb.binlog.follower;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.binlog.follower.FollowerRecords.Progress;
import io.blipdb.binlog.follower.FollowerRecords.StartedDefinition;
import io.blipdb.binlog.source.QueryEvent;
import io.blipdb.sql.binlog.ApplierSession;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.DefinitionSettings;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.type.Collation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Executes a schema or account statement of the source exactly once. Such a statement cannot commit with the position,
 * since an online change has many transactions and may still fail. Its first one stores a {@link StartedDefinition}
 * instead, from which a later applier tells whether it took effect.
 */
final class DefinitionApplier {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ApplierSession session;
    private final long ownerToken;
    private final ApplierSession.DefinitionListener ownerCheck;

    /** {@code session} must be new, and is left with the statement's settings. */
    DefinitionApplier(ApplierSession session, long ownerToken) {
        this.session = session;
        this.ownerToken = ownerToken;
        ownerCheck = (transaction, _, _) -> new FollowerRecords(transaction).requireOwner(ownerToken);
    }

    /**
     * Only ALTER TABLE has several commits. If it has left its tables as they were when it has ended, it failed or changed
     * nothing that a repetition would change again.
     */
    boolean hasTakenEffect(SourceDefinition definition, StartedDefinition started) throws InterruptedException {
        if (!(definition.statement() instanceof SchemaStatement.AlterTable)) {
            return true;
        }
        while (true) {
            Catalog catalog = session.readCatalog();
            if (findTables(catalog, started.tableNames()).noneMatch(Table::isBeingReplaced)) {
                return started.tableNames().isEmpty()
                        || !computeFingerprint(catalog, started.tableNames()).equals(started.fingerprint());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Commits the table of a CREATE TABLE ... SELECT together with {@code rows}, unless IF NOT EXISTS skips it. */
    void createTable(SourceDefinition definition, SourceRows rows, long timestampMillis) {
        applySettings(definition, timestampMillis);
        session.createTable(definition.sql(), rows, ownerCheck);
    }

    void executeDefinition(SourceDefinition definition, String gtid, long timestampMillis) {
        QueryEvent query = definition.event();
        applySettings(definition, timestampMillis);
        if (definition.statement() instanceof SchemaStatement.CreateDatabase create) {
            Collation collation = SourceDefinition.getCollation(
                    "collation_server", query.settings().getServerCollationId());
            executeSetting("SET collation_server = " + collation.getName());
            if (definition.replacesDatabase()) {
                // It records no progress: a later applier repeats it unless the CREATE DATABASE has committed.
                session.executeText("DROP DATABASE IF EXISTS " + SqlQuoting.quoteIdentifier(create.name()), ownerCheck);
            }
        }
        session.executeText(definition.sql(), (transaction, catalog, changedTables) -> {
            // CREATE VIEW looks up its definer in an edit that changes nothing, before the one that counts.
            if (changedTables.isEmpty() && !transaction.hasWrites()) {
                return;
            }
            var records = new FollowerRecords(transaction);
            records.requireOwner(ownerToken);
            List<List<String>> names = changedTables.stream()
                    .map(name -> List.of(name.database(), name.name()))
                    .toList();
            records.putProgress(new Progress(
                    records.getProgress().position(),
                    new StartedDefinition(gtid, names, computeFingerprint(catalog, names))));
        });
    }

    private void applySettings(SourceDefinition definition, long timestampMillis) {
        QueryEvent query = definition.event();
        DefinitionSettings settings = definition.translateSettings();
        session.setSourceMariaDb(query.settings().isMariaDb());
        // For CREATE DATABASE, the event names the new database.
        if (session.readCatalog().findDatabase(query.database()) != null) {
            executeSetting("USE " + SqlQuoting.quoteIdentifier(query.database()));
        }
        executeSetting("SET foreign_key_checks = %s, timestamp = %d.%06d"
                .formatted(
                        query.settings().checksForeignKeys(),
                        timestampMillis / 1000,
                        query.settings().getMicros()));
        executeSetting(settings.formatSetStatement());
    }

    private void executeSetting(String sql) {
        session.executeText(sql, (_, _, _) -> {});
    }

    private static Stream<Table> findTables(Catalog catalog, List<List<String>> names) {
        return names.stream()
                .map(name -> catalog.findTable(new QualifiedName(name.getFirst(), name.getLast())))
                .filter(Objects::nonNull);
    }

    /** Leaves out the counters that a failed change advances too. */
    private static String computeFingerprint(Catalog catalog, List<List<String>> names) {
        Hasher hasher = Hashing.sha256().newHasher();
        findTables(catalog, names)
                .forEach(table -> Stream.<List<? extends Record>>of(
                                List.of(table.getQualifiedName()),
                                table.getColumns(),
                                table.getIndexes(),
                                table.getForeignKeys(),
                                table.getChecks())
                        .flatMap(List::stream)
                        .forEach(element -> hasher.putBytes(CatalogCodec.encodeRecord(element))));
        return hasher.hash().toString();
    }
}
