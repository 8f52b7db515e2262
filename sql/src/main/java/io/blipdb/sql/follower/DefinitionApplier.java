package io.blipdb.sql.follower;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.sql.binlog.QueryEvent;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.follower.FollowerRecords.Progress;
import io.blipdb.sql.follower.FollowerRecords.StartedDefinition;
import io.blipdb.sql.parser.LiteralRedaction;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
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
    private static final int MAX_QUOTED_LENGTH = 200;

    /** MySQL appends this to the CREATE TABLE of a CREATE TABLE ... SELECT. */
    private static final String TRANSACTION_SUFFIX = " START TRANSACTION";

    private final ApplierSession session;
    private final long ownerToken;

    /** {@code session} must be new, and is left with the statement's settings. */
    DefinitionApplier(ApplierSession session, long ownerToken) {
        this.session = session;
        this.ownerToken = ownerToken;
    }

    static String describeStatement(QueryEvent query) {
        return LiteralRedaction.redactStatement(query.sql(), 0, getParserOptions(query), MAX_QUOTED_LENGTH);
    }

    /**
     * Waits for the end of an online change. If that left its tables as they were, it failed or changed nothing that a
     * repetition would change again.
     */
    boolean hasTakenEffect(StartedDefinition started) throws InterruptedException {
        while (true) {
            Catalog catalog = session.readCatalog();
            if (findTables(catalog, started.tableNames()).allMatch(table -> table.getPendingChange() == null)) {
                return started.tableNames().isEmpty()
                        || !computeFingerprint(catalog, started.tableNames()).equals(started.fingerprint());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    void executeDefinition(QueryEvent query, String gtid, long timestampMillis) {
        String sql = query.sql().endsWith(TRANSACTION_SUFFIX) && query.sql().startsWith("CREATE TABLE ")
                ? query.sql().substring(0, query.sql().length() - TRANSACTION_SUFFIX.length())
                : query.sql();
        Statement statement = parseDefinition(sql, query);
        if (statement instanceof SessionStatement.Flush || statement instanceof SchemaStatement.MaintainTable) {
            return;
        }
        applySettings(query, timestampMillis);
        if (statement instanceof SchemaStatement.CreateDatabase) {
            Collation collation = Collation.findById(query.serverCollationId())
                    .orElseThrow(
                            () -> SqlException.unsupported("collation_server with id " + query.serverCollationId()));
            executeSetting("SET collation_server = " + collation.getName());
        }
        session.executeText(sql, (transaction, catalog, changedTables) -> {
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

    private static Statement parseDefinition(String sql, QueryEvent query) {
        if (query.errorNumber() != 0) {
            throw SqlException.unsupported("a statement that failed on the source with error " + query.errorNumber());
        }
        Statement statement;
        try {
            statement = SqlParser.parsePrepared(sql, getParserOptions(query)).statement();
        } catch (SqlException error) {
            // A syntax error quotes the statement, which may contain a password.
            throw error.getCode() == ErrorCode.PARSE_ERROR
                    ? SqlException.withMessage(ErrorCode.PARSE_ERROR, "The syntax is not supported")
                    : error;
        }
        if (!(statement instanceof SchemaStatement
                        || statement instanceof AccountStatement
                        || statement instanceof SessionStatement.Flush
                        || statement instanceof SessionStatement.DropProgram)
                || (statement instanceof SchemaStatement.CreateTable create && create.query() != null)) {
            throw SqlException.unsupported("statement-based replication; set binlog_format = ROW");
        }
        return statement;
    }

    private void applySettings(QueryEvent query, long timestampMillis) {
        // For CREATE DATABASE, the event names the new database.
        if (session.readCatalog().findDatabase(query.database()) != null) {
            executeSetting("USE " + SqlQuoting.quoteIdentifier(query.database()));
        }
        if (!query.timeZone().isEmpty()) {
            executeSetting("SET time_zone = " + SqlQuoting.quoteString(query.timeZone()));
        }
        executeSetting("SET foreign_key_checks = %s, timestamp = %d.%06d, sql_mode = '%s'"
                .formatted(
                        query.checksForeignKeys(),
                        timestampMillis / 1000,
                        query.micros(),
                        String.join(",", query.listSqlModes())));
    }

    private void executeSetting(String sql) {
        session.executeText(sql, (_, _, _) -> {});
    }

    private static ParserOptions getParserOptions(QueryEvent query) {
        List<String> modes = query.listSqlModes();
        return new ParserOptions(
                modes.contains("ANSI_QUOTES"),
                modes.contains("NO_BACKSLASH_ESCAPES"),
                modes.contains("PIPES_AS_CONCAT"),
                modes.contains("REAL_AS_FLOAT"));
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
