package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SchemaStatement.MaintenanceOperation;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SessionStatement.CreateSavepoint;
import io.blipdb.sql.parser.tree.SessionStatement.Use;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.With;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Chooses the grammar rule of a statement by its first keyword. */
final class StatementParser {
    private static final ImmutableSet<String> DATA_STATEMENTS =
            Keywords.splitWords("SELECT INSERT UPDATE DELETE REPLACE WITH TABLE VALUES (");
    private static final ImmutableSet<String> UNSUPPORTED_STATEMENTS = Keywords.splitWords(
            "BINLOG CACHE CHECKSUM CLONE HANDLER HELP IMPORT INSTALL PURGE RESTART SHUTDOWN STOP UNINSTALL XA");
    private static final ImmutableSet<String> CONDITION_STATEMENTS = Keywords.splitWords("SIGNAL RESIGNAL GET");
    private static final ImmutableSet<String> REPLICA_VERBS = Keywords.splitWords("START STOP RESET");

    private StatementParser() {}

    /** Parses one statement up to its semicolon or the end of the text. */
    static Statement parseStatement(TokenCursor tokens) {
        if (tokens.isAt(TokenType.END)) {
            if (tokens.isBlankText()) {
                throw new SqlException(ErrorCode.EMPTY_QUERY);
            }
            // Clients send the comments of a script as statements, which succeed and do nothing.
            return new SessionStatement.SetVariables(List.of());
        }
        Statement statement;
        if (DATA_STATEMENTS.contains(tokens.peekKeyword())) {
            statement = parseDataStatement(tokens);
        } else if (CONDITION_STATEMENTS.contains(tokens.peekKeyword())) {
            statement = new Statement.Compound(new ProgramGrammar(tokens, ProgramKind.PROCEDURE, null).compileBody());
        } else {
            Function<TokenCursor, Statement> rule = findRule(tokens);
            tokens.advance();
            statement = rule.apply(tokens);
        }
        expectEnd(tokens);
        return statement;
    }

    static void expectEnd(TokenCursor tokens) {
        if (!tokens.isAt(TokenType.END)) {
            throw tokens.createError("unexpected token");
        }
    }

    /** Returns the rule that parses what follows the current keyword. */
    private static Function<TokenCursor, Statement> findRule(TokenCursor tokens) {
        String keyword = tokens.peekKeyword();
        if (REPLICA_VERBS.contains(keyword) && ReplicaParser.isReplicaKeywordNext(tokens)) {
            return _ -> ReplicaParser.parseControl(tokens, keyword);
        }
        return switch (keyword) {
            case "CHANGE" -> ReplicaParser::parseChange;
            case "BEGIN" -> TransactionParser::parseBegin;
            case "START" -> TransactionParser::parseStart;
            case "COMMIT", "ROLLBACK" -> _ -> TransactionParser.parseCompletion(tokens, keyword.equals("COMMIT"));
            case "SAVEPOINT" -> _ -> new CreateSavepoint(NameParser.parseIdentifier(tokens));
            case "RELEASE" -> TransactionParser::parseRelease;
            case "SET" -> SetParser::parseSet;
            case "USE" -> _ -> new Use(NameParser.parseIdentifier(tokens));
            case "SHOW" -> ShowParser::parseShow;
            case "EXPLAIN", "DESCRIBE", "DESC" -> StatementParser::parseExplain;
            case "LOAD" -> LoadDataParser::parseLoadData;
            case "CREATE" -> SchemaParser::parseCreate;
            case "ALTER" -> SchemaParser::parseAlter;
            case "DROP" -> tokens.isAt(1, "PREPARE") ? SessionParser::parseDeallocate : SchemaParser::parseDrop;
            case "RENAME" -> SchemaParser::parseRename;
            case "TRUNCATE" -> SchemaParser::parseTruncate;
            case "ANALYZE", "CHECK", "OPTIMIZE", "REPAIR" ->
                _ -> SchemaParser.parseMaintenance(tokens, MaintenanceOperation.valueOf(keyword));
            case "GRANT" -> AccountParser::parseGrant;
            case "REVOKE" -> AccountParser::parseRevoke;
            case "KILL" -> SessionParser::parseKill;
            case "LOCK", "UNLOCK" -> _ -> SessionParser.parseTableLocking(tokens, keyword);
            case "RESET" -> SessionParser::parseReset;
            case "FLUSH" -> SessionParser::parseFlush;
            case "PREPARE" -> SessionParser::parsePrepare;
            case "EXECUTE" -> SessionParser::parseExecute;
            case "DEALLOCATE" -> SessionParser::parseDeallocate;
            case "DO" -> SessionParser::parseDo;
            case "CALL" -> ProgramParser::parseCall;
            default ->
                throw UNSUPPORTED_STATEMENTS.contains(keyword)
                        ? SqlException.unsupported(keyword + " statements")
                        : tokens.createError("unknown statement");
        };
    }

    private static Statement parseDataStatement(TokenCursor tokens) {
        if (tokens.isAt("INSERT") || tokens.isAt("REPLACE")) {
            return WriteParser.parseInsert(tokens);
        }
        With with = QueryParser.parseWith(tokens);
        return switch (tokens.peekKeyword()) {
            case "UPDATE" -> WriteParser.parseUpdate(tokens, with);
            case "DELETE" -> WriteParser.parseDelete(tokens, with);
            default -> QueryParser.parseQueryStatement(tokens, with);
        };
    }

    private static Statement parseExplain(TokenCursor tokens) {
        boolean analyze = tokens.accept("ANALYZE");
        String format = tokens.acceptSequence("FORMAT", "=") ? tokens.expectAny("TRADITIONAL", "TREE", "JSON") : null;
        tokens.rejectUnsupported("EXPLAIN ", "FOR", "INTO");
        if (analyze) {
            if (!Objects.requireNonNullElse(format, "TREE").equals("TREE")
                    || !(parseDataStatement(tokens) instanceof Query query)) {
                throw SqlException.unsupported("EXPLAIN ANALYZE of a write, or in a format other than TREE");
            }
            return new Statement.ExplainAnalyze(query);
        }
        return format == null && tokens.peek().isIdentifier()
                ? ShowParser.parseDescribe(tokens)
                : new Statement.Explain(parseDataStatement(tokens), format);
    }
}
