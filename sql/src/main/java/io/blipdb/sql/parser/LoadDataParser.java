package io.blipdb.sql.parser;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.UserVariable;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.WriteStatement.Assignment;
import io.blipdb.sql.parser.tree.WriteStatement.DuplicateHandling;
import io.blipdb.sql.parser.tree.WriteStatement.FileFormat;
import io.blipdb.sql.parser.tree.WriteStatement.LoadData;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses LOAD DATA LOCAL INFILE, after its first keyword. */
final class LoadDataParser {
    private LoadDataParser() {}

    static LoadData parseLoadData(TokenCursor tokens) {

        tokens.rejectUnsupported("LOAD ", "XML", "INDEX");
        tokens.expect("DATA");
        tokens.acceptAny("LOW_PRIORITY", "CONCURRENT");
        if (tokens.isAt("INFILE")) {
            throw SqlException.unsupported("LOAD DATA without LOCAL");
        }
        tokens.expect("LOCAL", "INFILE");
        String fileName = LiteralParser.parseString(tokens);
        DuplicateHandling handling = tokens.isAt("REPLACE") || tokens.isAt("IGNORE")
                ? DuplicateHandling.valueOf(tokens.advance().keyword())
                : DuplicateHandling.ERROR;
        tokens.expect("INTO", "TABLE");
        TableName table = TableReferenceParser.parseUnpartitionedTable(tokens);
        String characterSet =
                NameParser.acceptCharacterSetKeyword(tokens) ? NameParser.parseEncodingName(tokens) : null;
        FileFormat format = parseFormat(tokens);
        long ignoredLineCount = 0;
        if (tokens.accept("IGNORE")) {
            ignoredLineCount = LiteralParser.parseLong(tokens);
            tokens.expectAny("LINES", "ROWS");
        }
        List<ExpressionNode> targets =
                tokens.isAt("(") ? tokens.parsePossiblyEmptyList(LoadDataParser::parseFieldTarget) : List.of();
        List<Assignment> assignments = tokens.accept("SET") ? WriteParser.parseAssignments(tokens) : List.of();
        return new LoadData(fileName, table, handling, characterSet, format, ignoredLineCount, targets, assignments);
    }

    private static FileFormat parseFormat(TokenCursor tokens) {
        Map<String, String> fields = tokens.acceptAny("FIELDS", "COLUMNS")
                ? parseDelimiters(tokens, "TERMINATED", "OPTIONALLY", "ENCLOSED", "ESCAPED")
                : Map.of();
        Map<String, String> lines =
                tokens.accept("LINES") ? parseDelimiters(tokens, "STARTING", "TERMINATED") : Map.of();
        return new FileFormat(
                fields.getOrDefault("TERMINATED", "\t"),
                fields.getOrDefault("ENCLOSED", ""),
                fields.getOrDefault("ESCAPED", "\\"),
                lines.getOrDefault("STARTING", ""),
                lines.getOrDefault("TERMINATED", "\n"));
    }

    /** Parses one or more {@code keyword BY 'text'}. OPTIONALLY has no effect on input. */
    private static Map<String, String> parseDelimiters(TokenCursor tokens, String... keywords) {
        Map<String, String> delimiters = new HashMap<>();
        do {
            String keyword = tokens.expectAny(keywords);
            if (keyword.equals("OPTIONALLY")) {
                keyword = tokens.expectAny("ENCLOSED");
            }
            tokens.expect("BY");
            delimiters.put(keyword, LiteralParser.parseEncodedString(tokens));
        } while (List.of(keywords).contains(tokens.peekKeyword()));
        return delimiters;
    }

    private static ExpressionNode parseFieldTarget(TokenCursor tokens) {
        return tokens.isAt(TokenType.AT_NAME)
                ? new UserVariable(NameParser.parseUserVariableName(tokens))
                : NameParser.parseColumnReference(tokens);
    }
}
