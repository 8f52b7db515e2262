package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.ExpressionNode.SystemVariable;
import io.blipdb.sql.parser.tree.ObjectReferences;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.VariableScope;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses identifiers and the names built from them. */
final class NameParser {
    private NameParser() {}

    static String parseIdentifier(TokenCursor tokens) {
        if (!tokens.peek().isIdentifier()) {
            throw tokens.createError("expected an identifier");
        }
        return requireValidEncoding(tokens.advance().name());
    }

    static String parseDatabaseName(TokenCursor tokens) {
        return requireDatabaseName(parseIdentifier(tokens));
    }

    /** Returns {@code name}, or throws error 1102 if it is empty or ends with a space. */
    static String requireDatabaseName(String name) {
        if (name.isEmpty() || name.endsWith(" ")) {
            throw new SqlException(ErrorCode.WRONG_DB_NAME, name);
        }
        return name;
    }

    static @Nullable String parseOptionalIdentifier(TokenCursor tokens) {
        return tokens.peek().isIdentifier() ? parseIdentifier(tokens) : null;
    }

    static String parseIdentifierOrString(TokenCursor tokens) {
        return tokens.isAt(TokenType.STRING)
                ? requireValidEncoding(tokens.advance().getString())
                : parseIdentifier(tokens);
    }

    static List<String> parseIdentifierList(TokenCursor tokens) {
        return tokens.parseParenthesizedList(NameParser::parseIdentifier);
    }

    static List<String> parseOptionalIdentifierList(TokenCursor tokens) {
        return tokens.isAt("(") ? parseIdentifierList(tokens) : List.of();
    }

    static @Nullable String parseTableAlias(TokenCursor tokens) {
        return tokens.accept("AS")
                ? parseIdentifier(tokens)
                : WriteParser.isAtReturning(tokens) ? null : parseOptionalIdentifier(tokens);
    }

    /** Stops before {@code .*}, which the caller handles where it is legal. */
    static TableName parseTableName(TokenCursor tokens) {
        TableName name = parseQualifiedName(tokens);
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.getTables().add(name);
        }
        return name;
    }

    static TableName parseQualifiedName(TokenCursor tokens) {
        String first = parseIdentifier(tokens);
        if (tokens.isAt(1, "*") || !tokens.accept(".")) {
            return new TableName(null, first);
        }
        String name = parseIdentifier(tokens);
        // MySQL reports the table's name before the database's.
        if (name.isEmpty()) {
            throw new SqlException(ErrorCode.WRONG_TABLE_NAME, name);
        }
        return new TableName(requireDatabaseName(first), name);
    }

    /** Parses {@code table} or {@code table.*}. */
    static TableName parseTableWildcard(TokenCursor tokens) {
        TableName name = parseTableName(tokens);
        tokens.acceptSequence(".", "*");
        return name;
    }

    static ColumnReference parseColumnReference(TokenCursor tokens) {
        return tokens.parseTracked(NameParser::parseColumnName);
    }

    private static ColumnReference parseColumnName(TokenCursor tokens) {
        String first = parseIdentifier(tokens);
        if (!tokens.accept(".")) {
            return new ColumnReference(null, null, first);
        }
        String second = parseIdentifier(tokens);
        return tokens.accept(".")
                ? new ColumnReference(requireDatabaseName(first), second, parseIdentifier(tokens))
                : new ColumnReference(null, first, second);
    }

    static String parseUserVariableName(TokenCursor tokens) {
        if (!tokens.isAt(TokenType.AT_NAME)) {
            throw tokens.createError("expected a user variable");
        }
        String name = tokens.advance().name().toLowerCase(Locale.ROOT);
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.getVariables().add(name);
        }
        return name;
    }

    static String parseAssignedVariableName(TokenCursor tokens) {
        String name = parseUserVariableName(tokens);
        ObjectReferences references = tokens.findReferences();
        if (references != null) {
            references.getAssignedVariables().add(name);
        }
        return name;
    }

    static SystemVariable parseSystemVariable(TokenCursor tokens) {
        tokens.expect("@@");
        String first =
                Ascii.toLowerCase(tokens.isAt(TokenType.WORD) ? tokens.advance().name() : parseIdentifier(tokens));
        if (!tokens.accept(".")) {
            return new SystemVariable(VariableScope.UNSPECIFIED, first);
        }
        String second = Ascii.toLowerCase(parseIdentifier(tokens));
        return switch (first) {
            case "global" -> new SystemVariable(VariableScope.GLOBAL, second);
            case "session", "local" -> new SystemVariable(VariableScope.SESSION, second);
            case "persist_only" -> throw SqlException.unsupported("SET PERSIST_ONLY");
            default -> new SystemVariable(VariableScope.UNSPECIFIED, first + '.' + second);
        };
    }

    static VariableScope parseScope(TokenCursor tokens) {
        if (tokens.accept("GLOBAL")) {
            return VariableScope.GLOBAL;
        }
        return tokens.acceptAny("SESSION", "LOCAL") ? VariableScope.SESSION : VariableScope.UNSPECIFIED;
    }

    static boolean acceptCharacterSetKeyword(TokenCursor tokens) {
        return tokens.accept("CHARSET")
                || tokens.acceptSequence("CHARACTER", "SET")
                || tokens.acceptSequence("CHAR", "SET");
    }

    /** Parses the name of a character set or collation. */
    static String parseEncodingName(TokenCursor tokens) {
        return tokens.accept("BINARY") ? "binary" : Ascii.toLowerCase(parseIdentifierOrString(tokens));
    }

    static @Nullable String parseOptionalCollation(TokenCursor tokens) {
        return tokens.accept("COLLATE") ? parseEncodingName(tokens) : null;
    }

    private static String requireValidEncoding(String name) {
        if (SqlText.hasRawBytes(name)) {
            throw new SqlException(
                    ErrorCode.INVALID_CHARACTER_STRING,
                    "utf8mb4",
                    HexFormat.of().withUpperCase().formatHex(SqlText.encode(name)));
        }
        return name;
    }
}
