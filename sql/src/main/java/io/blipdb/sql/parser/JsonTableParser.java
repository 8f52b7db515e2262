package io.blipdb.sql.parser;

import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.TableReference.JsonColumn;
import io.blipdb.sql.parser.tree.TableReference.JsonColumnKind;
import io.blipdb.sql.parser.tree.TableReference.JsonTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses what follows the keyword JSON_TABLE. */
final class JsonTableParser {

    private JsonTableParser() {}

    static JsonTable parseJsonTable(TokenCursor tokens) {
        ExpressionNode document = ExpressionParser.parseAfter(tokens, "(");
        tokens.expect(",");
        String rowPath = parseText(tokens);
        List<JsonColumn> columns = parseColumns(tokens);
        tokens.expect(")");
        var alias = tokens.parseTracked(_ -> {
            tokens.accept("AS");
            return new TableReferenceParser.TableAlias(NameParser.parseIdentifier(tokens));
        });
        return new JsonTable(document, rowPath, columns, alias.name());
    }

    private static List<JsonColumn> parseColumns(TokenCursor tokens) {
        tokens.expect("COLUMNS");
        return tokens.parseParenthesizedList(JsonTableParser::parseColumn);
    }

    private static JsonColumn parseColumn(TokenCursor tokens) {
        if (tokens.acceptSequence("NESTED", "PATH")) {
            return new JsonColumn(
                    "",
                    JsonColumnKind.VALUE,
                    DataType.of(DataType.Name.JSON, null),
                    parseText(tokens),
                    JsonColumn.SQL_NULL,
                    JsonColumn.SQL_NULL,
                    tokens.parseNested(JsonTableParser::parseColumns));
        }
        String name = NameParser.parseIdentifier(tokens);
        if (tokens.acceptSequence("FOR", "ORDINALITY")) {
            return new JsonColumn(
                    name,
                    JsonColumnKind.ORDINALITY,
                    DataType.of(DataType.Name.BIGINT, null),
                    "$",
                    JsonColumn.SQL_NULL,
                    JsonColumn.SQL_NULL,
                    List.of());
        }
        DataType type = DataTypeParser.parseDeclaredType(tokens);
        JsonColumnKind kind = tokens.accept("EXISTS") ? JsonColumnKind.EXISTS : JsonColumnKind.VALUE;
        tokens.expect("PATH");
        String path = parseText(tokens);
        Map<String, @Nullable String> defaultsByEvent = new HashMap<>();
        while (!tokens.isAt(",") && !tokens.isAt(")")) {
            String value = switch (tokens.expectAny("NULL", "DEFAULT", "ERROR")) {
                case "NULL" -> JsonColumn.SQL_NULL;
                case "DEFAULT" -> parseText(tokens);
                default -> null;
            };
            tokens.expect("ON");
            defaultsByEvent.put(tokens.expectAny("EMPTY", "ERROR"), value);
        }
        return new JsonColumn(
                name,
                kind,
                type,
                path,
                defaultsByEvent.getOrDefault("EMPTY", JsonColumn.SQL_NULL),
                defaultsByEvent.getOrDefault("ERROR", JsonColumn.SQL_NULL),
                List.of());
    }

    private static String parseText(TokenCursor tokens) {
        tokens.acceptAny("_UTF8MB4", "_UTF8MB3", "_UTF8");
        return LiteralParser.parseString(tokens);
    }
}
