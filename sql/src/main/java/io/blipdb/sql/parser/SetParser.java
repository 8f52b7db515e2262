package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.SystemVariable;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SessionStatement.SetVariables;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.SetItem.SetCharacterSet;
import io.blipdb.sql.parser.tree.SetItem.SetNames;
import io.blipdb.sql.parser.tree.SetItem.SetSystemVariable;
import io.blipdb.sql.parser.tree.SetItem.SetUserVariable;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.VariableScope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the statements that start with SET, after that keyword. */
final class SetParser {
    private SetParser() {}

    static Statement parseSet(TokenCursor tokens) {
        if (tokens.accept("ROLE")) {
            return new SessionStatement.SetRole(tokens.accept("DEFAULT") ? null : RoleParser.parseSelection(tokens));
        }
        if (tokens.acceptSequence("DEFAULT", "ROLE")) {
            return RoleParser.parseSetDefaultRole(tokens);
        }
        tokens.rejectUnsupported("SET ", "RESOURCE");
        if (tokens.accept("PASSWORD")) {
            return AccountParser.parseSetPassword(tokens);
        }
        if (tokens.isAt("TRANSACTION") || tokens.isAt(1, "TRANSACTION")) {
            return TransactionParser.parseSetTransaction(tokens);
        }
        List<SetItem> items = new ArrayList<>();
        // A scope keyword also applies to the later assignments that name no scope.
        VariableScope currentScope = VariableScope.SESSION;
        do {
            currentScope = parseScopedItem(tokens, currentScope, items);
        } while (tokens.accept(","));
        return new SetVariables(List.copyOf(items));
    }

    /** Adds the next assignment to {@code items}, and returns the scope of those that follow it. */
    static VariableScope parseScopedItem(TokenCursor tokens, VariableScope currentScope, List<SetItem> items) {
        VariableScope scope = parseAssignmentScope(tokens);
        if (scope == VariableScope.UNSPECIFIED) {
            items.add(parseItem(tokens, currentScope));
            return currentScope;
        }
        items.add(parseNamedVariable(tokens, scope));
        return scope;
    }

    static VariableScope parseAssignmentScope(TokenCursor tokens) {
        tokens.rejectUnsupported("SET ", "PERSIST_ONLY");
        return tokens.accept("PERSIST") ? VariableScope.PERSIST : NameParser.parseScope(tokens);
    }

    private static SetItem parseItem(TokenCursor tokens, VariableScope scope) {
        if (tokens.isAt(TokenType.AT_NAME)) {
            String name = NameParser.parseAssignedVariableName(tokens);
            tokens.expectAny("=", ":=");
            return new SetUserVariable(name, ExpressionParser.parseExpression(tokens));
        }
        if (tokens.isAt("@@") && tokens.peek(1).name().equalsIgnoreCase("persist") && tokens.isAt(2, ".")) {
            tokens.advance();
            tokens.advance();
            tokens.advance();
            return parseNamedVariable(tokens, VariableScope.PERSIST);
        }
        if (tokens.isAt("@@")) {
            SystemVariable variable = NameParser.parseSystemVariable(tokens);
            return new SetSystemVariable(variable.scope(), variable.name(), parseAssignedValue(tokens));
        }
        if (tokens.accept("NAMES")) {
            return new SetNames(parseCharacterSet(tokens), NameParser.parseOptionalCollation(tokens));
        }
        return NameParser.acceptCharacterSetKeyword(tokens)
                ? new SetCharacterSet(parseCharacterSet(tokens))
                : parseNamedVariable(tokens, scope);
    }

    private static @Nullable String parseCharacterSet(TokenCursor tokens) {
        return tokens.accept("DEFAULT") ? null : NameParser.parseEncodingName(tokens);
    }

    private static SetSystemVariable parseNamedVariable(TokenCursor tokens, VariableScope scope) {
        String name = NameParser.parseIdentifier(tokens);
        if (tokens.accept(".")) {
            name += '.' + NameParser.parseIdentifier(tokens);
        }
        return new SetSystemVariable(scope, Ascii.toLowerCase(name), parseAssignedValue(tokens));
    }

    private static @Nullable ExpressionNode parseAssignedValue(TokenCursor tokens) {
        tokens.expectAny("=", ":=");
        if (tokens.accept("DEFAULT")) {
            return null;
        }
        String word = tokens.peek().name();
        boolean singleToken = tokens.isAt(1, ",") || tokens.peek(1).type() == TokenType.END;
        if (singleToken && tokens.acceptAny("ON", "ALL", "BINARY", "ROW", "SYSTEM")) {
            return Literal.ofString(word);
        }
        ExpressionNode value = ExpressionParser.parseExpression(tokens);
        return value instanceof ColumnReference column && column.table() == null
                ? Literal.ofString(column.name())
                : value;
    }
}
