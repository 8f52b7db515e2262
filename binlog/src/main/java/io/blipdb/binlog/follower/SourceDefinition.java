package io.blipdb.binlog.follower;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.blipdb.binlog.source.QueryEvent;
import io.blipdb.binlog.source.QuerySettings;
import io.blipdb.binlog.source.SourceConnection;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.DefinitionSettings;
import io.blipdb.sql.catalog.DefinitionSettings.ObjectKind;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.LiteralRedaction;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SourceDialect;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement.TableRename;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A schema or account statement of the source. {@code sql} and its {@code statement} are in BlipDB's dialect. */
record SourceDefinition(QueryEvent event, String sql, Statement statement) {
    private static final int MAX_QUOTED_LENGTH = 200;

    /** MySQL appends this to the CREATE TABLE of a CREATE TABLE ... SELECT. */
    private static final Pattern TRANSACTION_SUFFIX = Pattern.compile("(?s)^(CREATE TABLE .*) START TRANSACTION$");

    private static final Pattern MAINTENANCE = Pattern.compile(
            "(?is)(?>SET\\s+STATEMENT\\b.*?\\bFOR\\s+)?(FLUSH|OPTIMIZE|REPAIR|ANALYZE(?=\\s+(NO_WRITE_TO_BINLOG|LOCAL|TABLES?)\\b))\\b");

    /** MariaDB's ANALYZE executes the write that follows it. */
    private static final Pattern ANALYZED_WRITE = Pattern.compile("(?i)ANALYZE\\b");

    /** The statements that MariaDB applies to the valid ones of their names, although it reports an error for the others. */
    private static final Pattern PARTIAL_STATEMENT = Pattern.compile(
            "(?i)^\\s*(?:(CREATE)\\s+(USER|ROLE)|ALTER\\s+USER|DROP\\s+(USER|ROLE|VIEW))\\b(?!\\s+IF\\b)");

    private static final int MARIADB_UNKNOWN_VIEW_ERROR = 4092;

    /** Returns null for a statement that changes neither rows nor definitions. */
    static @Nullable SourceDefinition translateEvent(QueryEvent event) {
        if (event.errorNumber() != 0 && !hasFailedForSomeNames(event)) {
            throw createSourceError(event);
        }
        String description = describeStatement(event);
        if (MAINTENANCE.matcher(description).lookingAt()) {
            return null;
        }
        if (ANALYZED_WRITE.matcher(description).lookingAt()) {
            throw createFormatError();
        }
        String sql;
        Statement statement;
        try {
            sql = createDialect(event).translateStatement(removeTransactionSuffix(event));
            if (event.errorNumber() != 0) {
                sql = addExistenceCondition(sql, event);
            }
            statement = SqlParser.parsePrepared(sql, getParserOptions(event)).statement();
        } catch (SqlException error) {
            // A syntax error quotes the statement, which may contain a password.
            throw error.getCode() == ErrorCode.PARSE_ERROR
                    ? SqlException.withMessage(ErrorCode.PARSE_ERROR, "The syntax is not supported")
                    : error;
        }
        if (!(statement instanceof SchemaStatement
                        || statement instanceof AccountStatement
                        || statement instanceof SessionStatement.DropEvent)
                || (statement instanceof SchemaStatement.CreateTable create && create.query() != null)) {
            throw createFormatError();
        }
        return statement instanceof SchemaStatement.DropTable drop && drop.temporary()
                ? null
                : new SourceDefinition(event, sql, statement);
    }

    private static boolean hasFailedForSomeNames(QueryEvent event) {
        return event.settings().isMariaDb()
                && (event.errorNumber() == ErrorCode.CANNOT_USER.getNumber()
                        || event.errorNumber() == MARIADB_UNKNOWN_VIEW_ERROR);
    }

    /** Returns {@code sql} with the condition that skips the names for which {@code event} has failed. */
    private static String addExistenceCondition(String sql, QueryEvent event) {
        Matcher matcher = PARTIAL_STATEMENT.matcher(sql);
        if (!matcher.find()) {
            throw createSourceError(event);
        }
        return matcher.replaceFirst(matcher.group(1) == null ? "$0 IF EXISTS " : "$0 IF NOT EXISTS ");
    }

    private static SqlException createSourceError(QueryEvent event) {
        return SqlException.unsupported("a statement that failed on the source with error " + event.errorNumber());
    }

    private static SqlException createFormatError() {
        return SqlException.unsupported("statement-based replication; set binlog_format = ROW");
    }

    static String describeStatement(QueryEvent event) {
        return LiteralRedaction.redactStatement(event.decodeAsUtf8(), 0, getParserOptions(event), MAX_QUOTED_LENGTH);
    }

    static Collation getCollation(String variableName, int id) {
        return Collation.findById(id).orElseThrow(() -> SqlException.unsupported(variableName + " with id " + id));
    }

    /** Applies the IF EXISTS of ALTER or RENAME TABLE to {@code catalog}. Returns null if it skips every table. */
    @Nullable
    SourceDefinition omitMissingTables(Catalog catalog) {
        if (!createDialect(event).isConditionalAlteration(event.text())) {
            return this;
        }
        Predicate<QualifiedName> exists = name -> catalog.findTable(name) != null || catalog.findView(name) != null;
        if (!(statement instanceof SchemaStatement.RenameTable(List<TableRename> renames))) {
            return exists.test(resolveTable(((SchemaStatement.AlterTable) statement).name())) ? this : null;
        }
        Map<QualifiedName, Boolean> existenceByName = new HashMap<>();
        List<TableRename> appliedRenames = new ArrayList<>();
        StringJoiner text = new StringJoiner(", ", "RENAME TABLE ", "");
        for (TableRename rename : renames) {
            QualifiedName oldName = resolveTable(rename.oldName());
            if (existenceByName.computeIfAbsent(oldName, exists::test)) {
                QualifiedName newName = resolveTable(rename.newName());
                existenceByName.put(oldName, false);
                existenceByName.put(newName, true);
                appliedRenames.add(rename);
                text.add(SqlQuoting.quoteName(oldName, null) + " TO " + SqlQuoting.quoteName(newName, null));
            }
        }
        return appliedRenames.isEmpty()
                ? null
                : new SourceDefinition(event, text.toString(), new SchemaStatement.RenameTable(appliedRenames));
    }

    /**
     * Throws error 1235 if the statement creates a temporary table, or may name one whose creation the follower has not
     * seen. It has seen all events of the sessions that are later than {@code firstConnection}.
     */
    void rejectTemporaryTable(SourceConnection firstConnection) {
        if ((statement instanceof SchemaStatement.CreateTable create && create.temporary())
                || (statement instanceof SchemaStatement.CreateTableLike like && like.temporary())) {
            throw SqlException.unsupported(
                    "replicating a temporary table, which only a session without binlog_format = ROW logs");
        }
        SourceConnection user = event.temporaryTableUser();
        if (user != null
                && !user.isLaterThan(firstConnection)
                && (statement instanceof SchemaStatement.TruncateTable
                        || statement instanceof SchemaStatement.AlterTable
                        || statement instanceof SchemaStatement.CreateTableLike)) {
            throw SqlException.unsupported(
                    "replicating a statement that may name a temporary table; skip it, and execute it here only if the table is permanent");
        }
    }

    /** Throws error 1235 if the cluster lacks a setting on which the statement's object depends. */
    DefinitionSettings translateSettings() {
        QuerySettings settings = event.settings();
        ObjectKind kind = ObjectKind.ofStatement(statement);
        // The translation has spelled out the literals of a table, and has refused text that it cannot decode.
        CharacterSet clientCharacterSet = Collation.findById(settings.getClientCollationId())
                .filter(_ -> kind.keepsCollation())
                .orElse(Collation.DEFAULT)
                .getCharacterSet();
        return new DefinitionSettings(
                DefinitionSettings.translateSqlMode(settings.getSqlMode(), kind),
                clientCharacterSet,
                kind.keepsCollation()
                        ? getCollation("collation_connection", settings.getConnectionCollationId())
                        : Collation.DEFAULT,
                Strings.emptyToNull(settings.getTimeZone()));
    }

    boolean replacesDatabase() {
        return createDialect(event).replacesDatabase(event.text());
    }

    boolean isAlterIgnore() {
        return createDialect(event).isAlterIgnore(event.text());
    }

    QualifiedName resolveTable(TableName name) {
        return new NameResolver(Strings.emptyToNull(event.database())).resolveTable(name);
    }

    private static byte[] removeTransactionSuffix(QueryEvent event) {
        String text = new String(event.text(), ISO_8859_1);
        return TRANSACTION_SUFFIX.matcher(text).replaceFirst("$1").getBytes(ISO_8859_1);
    }

    private static SourceDialect createDialect(QueryEvent event) {
        QuerySettings settings = event.settings();
        boolean isAscii = CharMatcher.ascii().matchesAllOf(event.decodeAsUtf8());
        Collation utf8mb4Collation = getCollation("default_collation_for_utf8mb4", settings.getUtf8mb4CollationId());
        AccountName invoker = settings.findInvoker();
        return new SourceDialect(
                settings.isMariaDb(),
                getParserOptions(event),
                isAscii
                        ? CharacterSet.ASCII
                        : getCollation("character_set_client", settings.getClientCollationId())
                                .getCharacterSet(),
                isAscii
                        ? Collation.findById(settings.getConnectionCollationId())
                                .orElse(Collation.DEFAULT)
                        : getCollation("collation_connection", settings.getConnectionCollationId()),
                utf8mb4Collation == Collation.DEFAULT ? null : utf8mb4Collation.getName(),
                settings.hasExplicitTimestampDefaults(),
                invoker == null ? null : SqlQuoting.quoteAccount(invoker),
                false,
                false);
    }

    static ParserOptions getParserOptions(QueryEvent event) {
        return ParserOptions.ofSqlMode(event.settings().getSqlMode());
    }
}
