package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.ShowStatement;
import io.blipdb.sql.parser.tree.ShowStatement.ListingKind;
import io.blipdb.sql.parser.tree.ShowStatement.ShowCreateDatabase;
import io.blipdb.sql.parser.tree.ShowStatement.ShowCreateTable;
import io.blipdb.sql.parser.tree.ShowStatement.ShowCreateView;
import io.blipdb.sql.parser.tree.ShowStatement.ShowGrants;
import io.blipdb.sql.parser.tree.ShowStatement.ShowListing;
import io.blipdb.sql.parser.tree.ShowStatement.ShowWarnings;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;

/** Parses SHOW and DESCRIBE, each after its first keyword. */
final class ShowParser {
    private static final ImmutableSet<ListingKind> KINDS_IN_DATABASE = ImmutableSet.of(
            ListingKind.TABLES,
            ListingKind.TABLE_STATUS,
            ListingKind.COLUMNS,
            ListingKind.INDEXES,
            ListingKind.TRIGGERS,
            ListingKind.EVENTS,
            ListingKind.OPEN_TABLES);
    private static final ImmutableSet<ListingKind> KINDS_WITH_FULL =
            ImmutableSet.of(ListingKind.TABLES, ListingKind.COLUMNS, ListingKind.PROCESSLIST, ListingKind.TRIGGERS);

    private ShowParser() {}

    static ShowStatement parseShow(TokenCursor tokens) {

        if (tokens.isAt(1, "CODE")) {
            tokens.rejectUnsupported("SHOW CODE of a ", "FUNCTION", "PROCEDURE");
        }
        if (tokens.accept("CREATE")) {
            return parseShowCreate(tokens);
        }
        if (tokens.accept("GRANTS")) {
            ShowGrants grants = new ShowGrants(tokens.accept("FOR") ? AccountParser.parseUserOrCurrent(tokens) : null);
            tokens.rejectUnsupported("SHOW GRANTS ... ", "USING");
            return grants;
        }
        if (tokens.isAt("COUNT") || tokens.isAt("WARNINGS") || tokens.isAt("ERRORS")) {
            return parseShowWarnings(tokens);
        }
        return parseListing(tokens);
    }

    static ShowListing parseDescribe(TokenCursor tokens) {
        TableName table = NameParser.parseTableName(tokens);
        String pattern = tokens.isAt(TokenType.END) ? null : NameParser.parseIdentifierOrString(tokens);
        return new ShowListing(
                ListingKind.COLUMNS, false, VariableScope.UNSPECIFIED, table.database(), table.name(), pattern, null);
    }

    private static ShowStatement parseShowCreate(TokenCursor tokens) {
        tokens.rejectUnsupported("SHOW CREATE ", "EVENT");
        if (tokens.accept("USER")) {
            return new ShowStatement.ShowCreateUser(AccountParser.parseUserOrCurrent(tokens));
        }
        ProgramKind programKind = tokens.acceptConstant(ProgramKind.values());
        if (programKind != null) {
            return new ShowStatement.ShowCreateProgram(programKind, NameParser.parseTableName(tokens));
        }
        return switch (tokens.expectAny("TABLE", "VIEW", "DATABASE", "SCHEMA")) {
            case "TABLE" -> new ShowCreateTable(NameParser.parseTableName(tokens));
            case "VIEW" -> new ShowCreateView(NameParser.parseTableName(tokens));
            default -> {
                boolean ifNotExists = SchemaParser.acceptIfNotExists(tokens);
                yield new ShowCreateDatabase(NameParser.parseDatabaseName(tokens), ifNotExists);
            }
        };
    }

    private static ShowWarnings parseShowWarnings(TokenCursor tokens) {
        boolean countOnly = tokens.acceptSequence("COUNT", "(", "*", ")");
        boolean errorsOnly = tokens.expectAny("WARNINGS", "ERRORS").equals("ERRORS");
        if (countOnly || !tokens.accept("LIMIT")) {
            return new ShowWarnings(errorsOnly, countOnly, 0, Long.MAX_VALUE);
        }
        long first = LiteralParser.parseLong(tokens);
        if (tokens.accept(",")) {
            return new ShowWarnings(errorsOnly, false, first, LiteralParser.parseLong(tokens));
        }
        return new ShowWarnings(
                errorsOnly, false, tokens.accept("OFFSET") ? LiteralParser.parseLong(tokens) : 0, first);
    }

    private static ShowListing parseListing(TokenCursor tokens) {
        boolean full = tokens.accept("FULL");
        VariableScope scope = NameParser.parseScope(tokens);
        ListingKind kind = scope == VariableScope.UNSPECIFIED
                ? parseKind(tokens)
                : ListingKind.valueOf(tokens.expectAny("VARIABLES", "STATUS"));
        if (full && !KINDS_WITH_FULL.contains(kind)) {
            throw tokens.createError("FULL does not apply to this SHOW statement");
        }
        String database = null;
        String table = null;
        if (kind == ListingKind.COLUMNS || kind == ListingKind.INDEXES) {
            tokens.expectAny("FROM", "IN");
            TableName name = NameParser.parseTableName(tokens);
            database = name.database();
            table = name.name();
        }
        if (KINDS_IN_DATABASE.contains(kind) && tokens.acceptAny("FROM", "IN")) {
            database = NameParser.parseDatabaseName(tokens);
        }
        String pattern =
                kind != ListingKind.INDEXES && tokens.accept("LIKE") ? LiteralParser.parseString(tokens) : null;
        return new ShowListing(
                kind,
                full,
                scope,
                database,
                table,
                pattern,
                pattern == null ? ExpressionParser.parseClause(tokens, "WHERE") : null);
    }

    private static ListingKind parseKind(TokenCursor tokens) {
        if (NameParser.acceptCharacterSetKeyword(tokens)) {
            return ListingKind.CHARACTER_SETS;
        }
        if (tokens.acceptSequence("STORAGE", "ENGINES")) {
            return ListingKind.ENGINES;
        }
        if (tokens.acceptSequence("BINARY", "LOG", "STATUS") || tokens.acceptSequence("MASTER", "STATUS")) {
            return ListingKind.BINARY_LOG_STATUS;
        }
        if (tokens.acceptSequence("BINARY", "LOGS") || tokens.acceptSequence("MASTER", "LOGS")) {
            return ListingKind.BINARY_LOGS;
        }
        if (tokens.acceptSequence("REPLICA", "STATUS") || tokens.acceptSequence("SLAVE", "STATUS")) {
            return ListingKind.REPLICA_STATUS;
        }
        if (tokens.acceptSequence("OPEN", "TABLES")) {
            return ListingKind.OPEN_TABLES;
        }
        tokens.rejectUnsupported(
                "SHOW ",
                "BINARY",
                "BINLOG",
                "MASTER",
                "SLAVE",
                "RELAYLOG",
                "ENGINE",
                "PROFILE",
                "PROFILES",
                "EXTENDED");
        if (tokens.isAt(1, "STATUS")) {
            return ListingKind.valueOf(tokens.expectAny("TABLE", "PROCEDURE", "FUNCTION")
                    + '_'
                    + tokens.advance().keyword());
        }
        ListingKind kind = switch (tokens.peekKeyword()) {
            case "DATABASES", "SCHEMAS" -> ListingKind.DATABASES;
            case "COLUMNS", "FIELDS" -> ListingKind.COLUMNS;
            case "INDEX", "INDEXES", "KEYS" -> ListingKind.INDEXES;
            case "COLLATION" -> ListingKind.COLLATIONS;
            case "TABLES",
                    "VARIABLES",
                    "STATUS",
                    "PROCESSLIST",
                    "ENGINES",
                    "PLUGINS",
                    "PRIVILEGES",
                    "REPLICAS",
                    "TRIGGERS",
                    "EVENTS" -> ListingKind.valueOf(tokens.peekKeyword());
            default -> throw tokens.createError("unknown SHOW statement");
        };
        tokens.advance();
        return kind;
    }
}
