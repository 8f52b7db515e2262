package io.blipdb.sql.parser;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.Limit;
import io.blipdb.sql.parser.tree.LockingClause;
import io.blipdb.sql.parser.tree.LockingClause.WaitOption;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.OrderItem;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the optional clauses at the end of a query, some of which UPDATE and DELETE share. */
final class QueryClauseParser {
    private QueryClauseParser() {}

    static List<OrderItem> parseOrderBy(TokenCursor tokens) {
        if (!tokens.accept("ORDER")) {
            return List.of();
        }
        tokens.expect("BY");
        return tokens.parseList(_ -> tokens.parseTracked(
                _ -> new OrderItem(ExpressionParser.parseTrackedExpression(tokens), parseDescending(tokens))));
    }

    static boolean parseDescending(TokenCursor tokens) {
        return !tokens.accept("ASC") && tokens.accept("DESC");
    }

    static @Nullable Limit parseLimit(TokenCursor tokens) {
        Limit limit = parseLimitWithoutOffset(tokens);
        if (limit == null) {
            return null;
        }
        if (tokens.accept(",")) {
            return new Limit(parseLimitValue(tokens), limit.rowCount());
        }
        return tokens.accept("OFFSET") ? new Limit(limit.rowCount(), parseLimitValue(tokens)) : limit;
    }

    static @Nullable Limit parseLimitWithoutOffset(TokenCursor tokens) {
        return tokens.accept("LIMIT") ? new Limit(parseLimitValue(tokens), null) : null;
    }

    static void parseInto(TokenCursor tokens) {
        if (!tokens.accept("INTO")) {
            return;
        }
        tokens.rejectUnsupported("SELECT ... INTO ", "OUTFILE", "DUMPFILE");
        if (!tokens.getIntoVariables().isEmpty()) {
            throw new SqlException(ErrorCode.MULTIPLE_INTO_CLAUSES);
        }
        tokens.getIntoVariables().addAll(tokens.parseList(QueryClauseParser::parseTarget));
    }

    /** Parses a user variable, or a variable of the enclosing stored program. */
    static AssignmentTarget parseTarget(TokenCursor tokens) {
        if (tokens.isAt(TokenType.AT_NAME)) {
            return new AssignmentTarget.User(NameParser.parseAssignedVariableName(tokens));
        }
        String name = NameParser.parseIdentifier(tokens);
        ProgramVariables variables = tokens.findProgramVariables();
        Integer slot = variables == null ? null : variables.findSlot(name);
        if (slot == null) {
            throw new SqlException(ErrorCode.SP_UNDECLARED_VAR, name);
        }
        return new AssignmentTarget.Local(slot);
    }

    static List<LockingClause> parseLocking(TokenCursor tokens) {
        List<LockingClause> clauses = new ArrayList<>();
        while (true) {
            if (tokens.accept("LOCK")) {
                tokens.expect("IN", "SHARE", "MODE");
                clauses.add(new LockingClause(false, List.of(), WaitOption.WAIT));
            } else if (tokens.accept("FOR")) {
                boolean exclusive = tokens.expectAny("UPDATE", "SHARE").equals("UPDATE");
                List<TableName> tables = tokens.accept("OF")
                        ? tokens.parseList(_ -> tokens.parseTracked(NameParser::parseTableWildcard))
                        : List.of();
                clauses.add(new LockingClause(exclusive, tables, parseWaitOption(tokens)));
            } else {
                ObjectReferences references = tokens.findReferences();
                if (references != null) {
                    clauses.forEach(references::recordLockingRead);
                }
                return clauses;
            }
        }
    }

    private static WaitOption parseWaitOption(TokenCursor tokens) {
        if (tokens.acceptSequence("SKIP", "LOCKED")) {
            return WaitOption.SKIP_LOCKED;
        }
        return tokens.accept("NOWAIT") ? WaitOption.NOWAIT : WaitOption.WAIT;
    }

    private static ExpressionNode parseLimitValue(TokenCursor tokens) {
        ProgramVariables variables = tokens.findProgramVariables();
        if (variables != null && tokens.peek().isIdentifier()) {
            return variables.parseLimitVariable(tokens);
        }
        Literal literal = tokens.peek().literal();
        boolean valid = literal == null ? tokens.isAt("?") : literal.value() instanceof Long;
        if (!valid) {
            throw tokens.createError("expected a non-negative integer");
        }
        return OperandParser.parseOperand(tokens);
    }
}
