package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariable;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SessionStatement.Deallocate;
import io.blipdb.sql.parser.tree.SessionStatement.Do;
import io.blipdb.sql.parser.tree.SessionStatement.Execute;
import io.blipdb.sql.parser.tree.SessionStatement.Flush;
import io.blipdb.sql.parser.tree.SessionStatement.FlushTarget;
import io.blipdb.sql.parser.tree.SessionStatement.Kill;
import io.blipdb.sql.parser.tree.SessionStatement.LockTables;
import io.blipdb.sql.parser.tree.SessionStatement.Prepare;
import io.blipdb.sql.parser.tree.SessionStatement.TableLock;
import io.blipdb.sql.parser.tree.SessionStatement.UnlockTables;
import io.blipdb.sql.parser.tree.TableName;
import java.util.List;

/** Parses the remaining statements that act on sessions, each after its first keyword. */
final class SessionParser {
    private SessionParser() {}

    static Kill parseKill(TokenCursor tokens) {
        boolean queryOnly = !tokens.accept("CONNECTION") && tokens.accept("QUERY");
        return new Kill(ExpressionParser.parseExpression(tokens), queryOnly);
    }

    static SessionStatement parseTableLocking(TokenCursor tokens, String verb) {
        tokens.rejectUnsupported(verb + ' ', "INSTANCE");
        tokens.expectAny("TABLES", "TABLE");
        return verb.equals("LOCK")
                ? new LockTables(tokens.parseList(SessionParser::parseTableLock))
                : new UnlockTables();
    }

    static SessionStatement parseFlush(TokenCursor tokens) {
        tokens.acceptAny("NO_WRITE_TO_BINLOG", "LOCAL");
        if (!tokens.acceptAny("TABLES", "TABLE")) {
            return new Flush(tokens.parseList(SessionParser::parseFlushTarget));
        }
        if (tokens.acceptSequence("WITH", "READ", "LOCK")) {
            return new SessionStatement.FlushWithReadLock();
        }
        if (tokens.peek().isIdentifier()) {
            tokens.parseList(NameParser::parseTableName);
        }
        if (tokens.acceptSequence("WITH", "READ", "LOCK") || tokens.acceptSequence("FOR", "EXPORT")) {
            throw SqlException.unsupported("FLUSH of named tables WITH READ LOCK or FOR EXPORT");
        }
        return new Flush(List.of(FlushTarget.TABLES));
    }

    static SessionStatement parseReset(TokenCursor tokens) {
        if (!tokens.accept("PERSIST")) {
            throw SqlException.unsupported("RESET statements other than RESET PERSIST and RESET REPLICA ALL");
        }
        boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
        return new SessionStatement.ResetPersist(
                ifExists || !tokens.isAt(TokenType.END) ? NameParser.parseIdentifier(tokens) : null, ifExists);
    }

    static Prepare parsePrepare(TokenCursor tokens) {
        String name = NameParser.parseIdentifier(tokens);
        tokens.expect("FROM");
        return new Prepare(
                name,
                tokens.isAt(TokenType.AT_NAME)
                        ? new UserVariable(NameParser.parseUserVariableName(tokens))
                        : Literal.ofString(LiteralParser.parseString(tokens)));
    }

    static Execute parseExecute(TokenCursor tokens) {
        return new Execute(
                NameParser.parseIdentifier(tokens),
                tokens.accept("USING") ? tokens.parseList(NameParser::parseUserVariableName) : List.of());
    }

    static Deallocate parseDeallocate(TokenCursor tokens) {
        tokens.expect("PREPARE");
        return new Deallocate(NameParser.parseIdentifier(tokens));
    }

    static Do parseDo(TokenCursor tokens) {
        return new Do(new Query(
                null, SelectParser.createSelect(SelectParser.parseItems(tokens), List.of()), List.of(), null));
    }

    private static TableLock parseTableLock(TokenCursor tokens) {
        TableName table = NameParser.parseTableName(tokens);
        String alias = NameParser.parseTableAlias(tokens);
        boolean write = tokens.expectAny("READ", "WRITE").equals("WRITE");
        boolean hasDumpComment = tokens.getSkippedText().strip().equals("/*!32311");
        boolean isLocal = !write && tokens.accept("LOCAL");
        return new TableLock(table, alias, write, isLocal && hasDumpComment);
    }

    private static FlushTarget parseFlushTarget(TokenCursor tokens) {
        tokens.rejectUnsupported("FLUSH ", "BINARY", "RELAY", "OPTIMIZER_COSTS", "USER_RESOURCES");
        if (tokens.isAt(1, "LOGS")) {
            tokens.acceptAny("ENGINE", "ERROR", "GENERAL", "SLOW");
        }
        return FlushTarget.valueOf(tokens.expectAny("PRIVILEGES", "STATUS", "LOGS"));
    }
}
