package io.blipdb.sql.ddl.online;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.MigrationFailure;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.RulesVersion;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import java.time.Clock;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/** Rewrites the definitions of a database to those of an earlier release, and executes their migration on demand. */
final class EarlierTables {
    /** It is past the failure with which {@link #rewriteTables} holds back the node's own migration. */
    static final Clock LATE_CLOCK = Clock.offset(Clock.systemUTC(), TableMigration.RETRY_INTERVAL);

    private final TestConnection client;
    private final CatalogTransactions transactions;

    EarlierTables(TestDatabase database) {
        client = database.connect();
        var manager = database.getTransactionManager();
        transactions = new CatalogTransactions(manager, new CatalogCache(manager, Credential.NO_PASSWORD));
    }

    CatalogTransactions getTransactions() {
        return transactions;
    }

    /** Keys in {@code utf8mb4_bin} stand in for those that release 0.1.0 has built for the default collation. */
    void rewriteToFirstRelease() {
        rewriteTables(
                RulesVersion.RELEASE_0_1,
                record -> record.replace("UTF8MB4_BIN", "UTF8MB4_0900_AI_CI").replace("VERSION_2", "VERSION_1"));
    }

    /** The results of {@code storedText} stand in for those that the release has computed for {@code declaredText}. */
    void rewriteExpressions(RulesVersion version, String storedText, String declaredText) {
        rewriteTables(version, record -> record.replace(storedText, declaredText));
    }

    void rewriteTables(RulesVersion version, UnaryOperator<String> rewrite) {
        transactions.executeEdit(editor -> {
            for (Table table : editor.getTables()) {
                String record = rewrite.apply(new String(CatalogCodec.encodeRecord(table.getDefinition()), UTF_8));
                editor.putTable(new Table(CatalogCodec.decodeRecord(record.getBytes(UTF_8), TableDefinition.class)
                        .withRulesVersion(version)
                        .withMigrationFailure(
                                new MigrationFailure("", System.currentTimeMillis(), ErrorCode.RECORD_FILE_FULL))));
            }
            return true;
        });
    }

    OptionalInt startNextChange() {
        return new TableMigration(transactions, LATE_CLOCK).startNextChange();
    }

    /** Stops holding back the migration. */
    void queueTables() {
        transactions.executeEdit(editor -> {
            for (Table table : editor.getTables()) {
                MigrationFailure failure = table.getDefinition().migrationFailure();
                if (failure != null && failure.message().isEmpty()) {
                    editor.putTable(new Table(table.getDefinition().withMigrationFailure(null)));
                }
            }
            return true;
        });
    }

    /** Migrates until every table is current or has failed. The node's own migration may take some of the steps. */
    void migrateAll() {
        queueTables();
        var migration = new TableMigration(transactions, Clock.systemUTC());
        boolean hasAdvanced = true;
        while (hasAdvanced) {
            long version = transactions.cache().getLocalCatalog().getVersion();
            migration.startNextChange();
            for (Table table : transactions.cache().getLocalCatalog().getChangingTables()) {
                SchemaChanges.finishChange(
                        transactions, requireNonNull(table.getPendingChange()).id(), new FakeLoadProbe(), () -> {});
            }
            hasAdvanced = transactions.cache().getLocalCatalog().getVersion() != version;
        }
    }

    /** Returns the name and the phase or error of each table that is not migrated. */
    List<String> listUnmigrated() {
        return client.query("SELECT CONCAT(table_name, ': ', IFNULL(error_message, phase))"
                + " FROM performance_schema.blipdb_schema_changes ORDER BY table_name");
    }

    Table getTable(String name) {
        return transactions.cache().getLocalCatalog().getTable(new QualifiedName("test", name));
    }
}
