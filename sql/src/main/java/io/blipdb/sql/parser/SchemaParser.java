package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ColumnParser.ParsedColumn;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.AlterAction.AddConstraint;
import io.blipdb.sql.parser.tree.AlterAction.DropIndex;
import io.blipdb.sql.parser.tree.Partitioning;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement.AlterDatabase;
import io.blipdb.sql.parser.tree.SchemaStatement.AlterTable;
import io.blipdb.sql.parser.tree.SchemaStatement.CreateDatabase;
import io.blipdb.sql.parser.tree.SchemaStatement.CreateTable;
import io.blipdb.sql.parser.tree.SchemaStatement.CreateTableLike;
import io.blipdb.sql.parser.tree.SchemaStatement.CreateView;
import io.blipdb.sql.parser.tree.SchemaStatement.DropDatabase;
import io.blipdb.sql.parser.tree.SchemaStatement.DropTable;
import io.blipdb.sql.parser.tree.SchemaStatement.DropView;
import io.blipdb.sql.parser.tree.SchemaStatement.ExistingTableAction;
import io.blipdb.sql.parser.tree.SchemaStatement.MaintainTable;
import io.blipdb.sql.parser.tree.SchemaStatement.MaintenanceOperation;
import io.blipdb.sql.parser.tree.SchemaStatement.RenameTable;
import io.blipdb.sql.parser.tree.SchemaStatement.TableRename;
import io.blipdb.sql.parser.tree.SchemaStatement.TruncateTable;
import io.blipdb.sql.parser.tree.SchemaStatement.ViewMode;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableElement.IndexKind;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.TableOptions;
import io.blipdb.sql.parser.tree.UserName;
import io.blipdb.sql.parser.tree.WriteStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Parses CREATE, ALTER, DROP, RENAME and table maintenance, each after its first keyword. */
final class SchemaParser {
    private static final String[] UNSUPPORTED_OBJECTS = {
        "AGGREGATE", "EVENT", "SERVER", "TABLESPACE", "UNDO", "LOGFILE", "RESOURCE", "INSTANCE", "SPATIAL", "PACKAGE"
    };

    private SchemaParser() {}

    static Statement parseCreate(TokenCursor tokens) {
        boolean orReplace = tokens.acceptSequence("OR", "REPLACE");
        ConstraintParser.rejectUnsupportedIndexKind(tokens);
        if (tokens.accept("SEQUENCE")) {
            return SequenceParser.parseCreateSequence(tokens, parseExistingTableAction(tokens, orReplace));
        }
        if (tokens.isAt("TABLE") || tokens.isAt("TEMPORARY")) {
            return parseCreateTable(tokens, orReplace);
        }
        if (orReplace) {
            tokens.rejectUnsupported("CREATE OR REPLACE ", "DATABASE", "SCHEMA", "UNIQUE", "INDEX");
        }
        if (tokens.acceptAny("DATABASE", "SCHEMA")) {
            boolean ifNotExists = acceptIfNotExists(tokens);
            return new CreateDatabase(
                    NameParser.parseIdentifier(tokens),
                    ifNotExists,
                    requireNonNullElse(TableOptionParser.parseDatabaseOptions(tokens), TableOptions.NONE));
        }
        if (tokens.isAt("UNIQUE") || tokens.isAt("INDEX")) {
            return parseCreateIndex(tokens);
        }
        if (tokens.accept("USER")) {
            return AccountParser.parseCreateUser(tokens, orReplace);
        }
        if (tokens.accept("ROLE")) {
            return RoleParser.parseCreateRole(tokens, orReplace);
        }
        return parseView(tokens, orReplace ? ViewMode.CREATE_OR_REPLACE : ViewMode.CREATE);
    }

    static Statement parseAlter(TokenCursor tokens) {
        tokens.rejectUnsupported("ALTER ", "SEQUENCE");
        if (tokens.isAt("PROCEDURE") || tokens.isAt("FUNCTION")) {
            return ProgramParser.parseAlter(tokens);
        }
        if (tokens.accept("TABLE")) {
            return AlterTableParser.parseAlterTable(tokens);
        }
        if (tokens.acceptAny("DATABASE", "SCHEMA")) {
            String name = NameParser.parseOptionalIdentifier(tokens);
            TableOptions options = TableOptionParser.parseDatabaseOptions(tokens);
            if (options == null) {
                throw tokens.createError("expected a database option");
            }
            return new AlterDatabase(name == null ? null : NameParser.requireDatabaseName(name), options);
        }
        return tokens.accept("USER") ? AccountParser.parseAlterUser(tokens) : parseView(tokens, ViewMode.ALTER);
    }

    static Statement parseDrop(TokenCursor tokens) {
        if (ProgramParser.isAtKind(tokens)) {
            return ProgramParser.parseDrop(tokens);
        }
        if (tokens.accept("EVENT")) {
            return new SessionStatement.DropEvent(
                    tokens.acceptSequence("IF", "EXISTS"), NameParser.parseTableName(tokens));
        }
        tokens.rejectUnsupported("DROP ", UNSUPPORTED_OBJECTS);
        if (tokens.accept("INDEX")) {
            boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
            DropIndex action = new DropIndex(NameParser.parseIdentifier(tokens));
            tokens.expect("ON");
            return completeIndexStatement(tokens, NameParser.parseTableName(tokens), action, ifExists);
        }
        if (tokens.accept("SEQUENCE")) {
            boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
            return new SchemaStatement.DropSequence(parseDroppedNames(tokens), ifExists);
        }
        boolean temporary = tokens.accept("TEMPORARY");
        String object = temporary
                ? tokens.expectAny("TABLE", "TABLES")
                : tokens.expectAny("TABLE", "TABLES", "VIEW", "DATABASE", "SCHEMA", "USER", "ROLE");
        boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
        return switch (object) {
            case "DATABASE", "SCHEMA" -> new DropDatabase(NameParser.parseDatabaseName(tokens), ifExists);
            case "USER", "ROLE" ->
                new AccountStatement.DropUser(
                        tokens.parseList(AccountParser::parseUserName), ifExists, object.equals("ROLE"));
            case "VIEW" -> new DropView(parseDroppedNames(tokens), ifExists);
            default -> new DropTable(parseDroppedNames(tokens), temporary, ifExists);
        };
    }

    static Statement parseRename(TokenCursor tokens) {
        if (tokens.accept("USER")) {
            return new AccountStatement.RenameUser(
                    parseRenames(tokens, AccountParser::parseUserName, AccountStatement.UserRename::new));
        }
        tokens.expectAny("TABLE", "TABLES");
        return new RenameTable(parseRenames(tokens, NameParser::parseTableName, TableRename::new));
    }

    static TruncateTable parseTruncate(TokenCursor tokens) {
        tokens.accept("TABLE");
        return new TruncateTable(NameParser.parseTableName(tokens));
    }

    static MaintainTable parseMaintenance(TokenCursor tokens, MaintenanceOperation operation) {
        tokens.acceptAny("NO_WRITE_TO_BINLOG", "LOCAL");
        tokens.expectAny("TABLE", "TABLES");
        List<TableName> names = tokens.parseList(NameParser::parseTableName);
        while (tokens.acceptAny("QUICK", "FAST", "MEDIUM", "EXTENDED", "CHANGED")
                || tokens.acceptSequence("FOR", "UPGRADE")) {
            // InnoDB ignores these options too.
        }
        if (tokens.isAt(1, "HISTOGRAM")) {
            throw SqlException.unsupported("histograms");
        }
        return new MaintainTable(operation, names);
    }

    static boolean acceptIfNotExists(TokenCursor tokens) {
        return tokens.acceptSequence("IF", "NOT", "EXISTS");
    }

    static List<TableElement> parseTableElements(TokenCursor tokens) {
        List<TableElement> elements = new ArrayList<>();
        tokens.expect("(");
        do {
            if (tokens.isAt("PERIOD") && tokens.isAt(1, "FOR")) {
                throw SqlException.unsupported("system versioning or an application-time PERIOD");
            }
            if (ConstraintParser.isAtConstraint(tokens)) {
                elements.add(ConstraintParser.parseConstraint(tokens));
            } else {
                ParsedColumn parsed = ColumnParser.parseColumn(tokens);
                elements.add(parsed.column());
                elements.addAll(parsed.constraints());
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return List.copyOf(elements);
    }

    static ExistingTableAction parseExistingTableAction(TokenCursor tokens, boolean orReplace) {
        if (!acceptIfNotExists(tokens)) {
            return orReplace ? ExistingTableAction.REPLACE : ExistingTableAction.FAIL;
        }
        if (orReplace) {
            throw new SqlException(ErrorCode.WRONG_USAGE, "OR REPLACE", "IF NOT EXISTS");
        }
        return ExistingTableAction.KEEP;
    }

    private static SchemaStatement parseCreateTable(TokenCursor tokens, boolean orReplace) {
        boolean temporary = tokens.accept("TEMPORARY");
        tokens.rejectUnsupported("CREATE TEMPORARY ", "SEQUENCE");
        tokens.expect("TABLE");
        ExistingTableAction ifExists = parseExistingTableAction(tokens, orReplace);
        TableName name = NameParser.parseTableName(tokens);
        if (tokens.accept("LIKE")) {
            return new CreateTableLike(name, temporary, ifExists, NameParser.parseTableName(tokens));
        }
        if (tokens.acceptSequence("(", "LIKE")) {
            TableName source = NameParser.parseTableName(tokens);
            tokens.expect(")");
            return new CreateTableLike(name, temporary, ifExists, source);
        }
        List<TableElement> elements =
                tokens.isAt("(") && !QueryParser.isAtQuery(tokens) ? parseTableElements(tokens) : List.of();
        TableOptions options = requireNonNullElse(TableOptionParser.parseTableOptions(tokens, true), TableOptions.NONE);
        Partitioning partitioning = PartitionParser.parsePartitioning(tokens);
        WriteStatement.DuplicateHandling duplicateHandling = tokens.isAt("IGNORE") || tokens.isAt("REPLACE")
                ? WriteStatement.DuplicateHandling.valueOf(tokens.advance().keyword())
                : WriteStatement.DuplicateHandling.ERROR;
        Query query = tokens.accept("AS") || QueryParser.isAtQuery(tokens) ? QueryParser.parseQuery(tokens) : null;
        return new CreateTable(name, temporary, ifExists, elements, options, partitioning, duplicateHandling, query);
    }

    private static AlterTable parseCreateIndex(TokenCursor tokens) {
        IndexKind kind = tokens.accept("UNIQUE") ? IndexKind.UNIQUE : IndexKind.NON_UNIQUE;
        tokens.expect("INDEX");
        boolean ifNotExists = acceptIfNotExists(tokens);
        String name = NameParser.parseIdentifier(tokens);
        ConstraintParser.acceptIndexAlgorithm(tokens);
        tokens.expect("ON");
        return completeIndexStatement(
                tokens,
                NameParser.parseTableName(tokens),
                new AddConstraint(ConstraintParser.parseIndexBody(tokens, kind, name)),
                ifNotExists);
    }

    /** Consumes the ALGORITHM and LOCK clauses that may end CREATE INDEX and DROP INDEX. */
    private static AlterTable completeIndexStatement(
            TokenCursor tokens, TableName table, AlterAction action, boolean isConditional) {
        List<AlterAction> actions = new ArrayList<>();
        actions.add(isConditional ? AlterTableParser.makeConditional(List.of(action)) : action);
        if (AlterTableParser.acceptMethodClause(tokens, actions)) {
            AlterTableParser.acceptMethodClause(tokens, actions);
        }
        return new AlterTable(table, List.copyOf(actions), true);
    }

    /** The definition of a stored program can start like that of a view. */
    private static SchemaStatement parseView(TokenCursor tokens, ViewMode mode) {
        boolean hasAlgorithmClause = tokens.isAt("ALGORITHM");
        String algorithm = tokens.acceptSequence("ALGORITHM", "=")
                ? tokens.expectAny("UNDEFINED", "MERGE", "TEMPTABLE")
                : "UNDEFINED";
        boolean hasDefinerClause = tokens.acceptSequence("DEFINER", "=");
        UserName definer = hasDefinerClause ? AccountParser.parseUserOrCurrent(tokens) : null;
        if (mode != ViewMode.ALTER && !hasAlgorithmClause && ProgramParser.isAtKind(tokens)) {
            return ProgramParser.parseCreate(tokens, mode == ViewMode.CREATE_OR_REPLACE, definer);
        }
        tokens.rejectUnsupported(mode == ViewMode.ALTER ? "ALTER " : "CREATE ", UNSUPPORTED_OBJECTS);
        boolean hasSecurityClause = tokens.acceptSequence("SQL", "SECURITY");
        boolean invokerSecurity =
                hasSecurityClause && tokens.expectAny("DEFINER", "INVOKER").equals("INVOKER");
        if (!tokens.accept("VIEW")) {
            throw tokens.createError("expected TABLE, INDEX, VIEW, DATABASE or USER");
        }
        TableName name = NameParser.parseTableName(tokens);
        List<String> columnNames = NameParser.parseOptionalIdentifierList(tokens);
        tokens.expect("AS");
        List<Token> queryTokens = new ArrayList<>();
        Query query = tokens.parseRecorded(QueryParser::parseQuery, queryTokens);
        SequenceParser.requireQualifiedNames(queryTokens);
        String checkOption = null;
        if (tokens.accept("WITH")) {
            checkOption = !tokens.accept("CASCADED") && tokens.accept("LOCAL") ? "LOCAL" : "CASCADED";
            tokens.expect("CHECK", "OPTION");
        }
        return new CreateView(
                name,
                mode,
                columnNames,
                query,
                StoredText.formatTokens(queryTokens, tokens),
                algorithm,
                hasDefinerClause,
                definer,
                hasSecurityClause,
                invokerSecurity,
                checkOption);
    }

    /** RESTRICT and CASCADE have no effect in MySQL. */
    private static List<TableName> parseDroppedNames(TokenCursor tokens) {
        List<TableName> names = tokens.parseList(NameParser::parseTableName);
        tokens.acceptAny("RESTRICT", "CASCADE");
        return names;
    }

    private static <N, R> List<R> parseRenames(
            TokenCursor tokens, Function<TokenCursor, N> nameRule, BiFunction<N, N, R> renameFactory) {
        return tokens.parseList(_ -> {
            N oldName = nameRule.apply(tokens);
            tokens.expect("TO");
            return renameFactory.apply(oldName, nameRule.apply(tokens));
        });
    }
}
