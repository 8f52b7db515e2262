package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SessionStatement.Begin;
import io.blipdb.sql.parser.tree.SessionStatement.Commit;
import io.blipdb.sql.parser.tree.SessionStatement.ReleaseSavepoint;
import io.blipdb.sql.parser.tree.SessionStatement.Rollback;
import io.blipdb.sql.parser.tree.SessionStatement.RollbackToSavepoint;
import io.blipdb.sql.parser.tree.SessionStatement.SetTransaction;
import io.blipdb.sql.parser.tree.VariableScope;
import org.jspecify.annotations.Nullable;

/** Parses transaction control statements, each after its first keyword. */
final class TransactionParser {
    private TransactionParser() {}

    static Begin parseBegin(TokenCursor tokens) {
        tokens.accept("WORK");
        return new Begin(null, false);
    }

    static Begin parseStart(TokenCursor tokens) {
        tokens.rejectUnsupported("START ", "GROUP_REPLICATION");
        tokens.expect("TRANSACTION");
        Boolean readOnly = null;
        boolean consistentSnapshot = false;
        if (!tokens.isAt(TokenType.END)) {
            do {
                if (tokens.acceptSequence("WITH", "CONSISTENT", "SNAPSHOT")) {
                    consistentSnapshot = true;
                } else {
                    readOnly = parseAccessMode(tokens, readOnly);
                }
            } while (tokens.accept(","));
        }
        return new Begin(readOnly, consistentSnapshot);
    }

    static SessionStatement parseCompletion(TokenCursor tokens, boolean commit) {
        tokens.accept("WORK");
        if (!commit && tokens.accept("TO")) {
            tokens.accept("SAVEPOINT");
            return new RollbackToSavepoint(NameParser.parseIdentifier(tokens));
        }
        boolean chain = !tokens.acceptSequence("AND", "NO", "CHAIN") && tokens.acceptSequence("AND", "CHAIN");
        boolean release = !tokens.acceptSequence("NO", "RELEASE") && !chain && tokens.accept("RELEASE");
        return commit ? new Commit(chain, release) : new Rollback(chain, release);
    }

    static ReleaseSavepoint parseRelease(TokenCursor tokens) {
        tokens.expect("SAVEPOINT");
        return new ReleaseSavepoint(NameParser.parseIdentifier(tokens));
    }

    static SetTransaction parseSetTransaction(TokenCursor tokens) {
        VariableScope scope = SetParser.parseAssignmentScope(tokens);
        tokens.expect("TRANSACTION");
        String isolationLevel = null;
        Boolean readOnly = null;
        do {
            if (isolationLevel == null && tokens.acceptSequence("ISOLATION", "LEVEL")) {
                isolationLevel = parseIsolationLevel(tokens);
            } else {
                readOnly = parseAccessMode(tokens, readOnly);
            }
        } while (tokens.accept(","));
        return new SetTransaction(scope, isolationLevel, readOnly);
    }

    private static String parseIsolationLevel(TokenCursor tokens) {
        return switch (tokens.expectAny("SERIALIZABLE", "REPEATABLE", "READ")) {
            case "REPEATABLE" -> "REPEATABLE-" + tokens.expectAny("READ");
            case "READ" -> "READ-" + tokens.expectAny("COMMITTED", "UNCOMMITTED");
            default -> "SERIALIZABLE";
        };
    }

    /** Returns whether the mode is READ ONLY. */
    private static boolean parseAccessMode(TokenCursor tokens, @Nullable Boolean previousMode) {
        if (previousMode != null) {
            throw tokens.createError("the access mode is already specified");
        }
        tokens.expect("READ");
        return tokens.expectAny("ONLY", "WRITE").equals("ONLY");
    }
}
