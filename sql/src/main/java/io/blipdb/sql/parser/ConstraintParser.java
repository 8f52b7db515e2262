package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableElement.CheckDefinition;
import io.blipdb.sql.parser.tree.TableElement.ForeignKeyDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexKind;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import io.blipdb.sql.parser.tree.TableElement.ReferenceOption;
import io.blipdb.sql.parser.tree.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses indexes, foreign keys and checks. */
final class ConstraintParser {
    private static final ImmutableSet<String> FIRST_KEYWORDS =
            Keywords.splitWords("CONSTRAINT PRIMARY UNIQUE FOREIGN CHECK INDEX KEY FULLTEXT SPATIAL");

    private ConstraintParser() {}

    static boolean isAtConstraint(TokenCursor tokens) {
        return FIRST_KEYWORDS.contains(tokens.peekKeyword());
    }

    static TableElement parseConstraint(TokenCursor tokens) {
        return parseConstraint(tokens, () -> {});
    }

    /** Runs {@code conditionRule} wherever ALTER TABLE can have IF NOT EXISTS. */
    static TableElement parseConstraint(TokenCursor tokens, Runnable conditionRule) {
        rejectUnsupportedIndexKind(tokens);
        if (tokens.acceptAny("INDEX", "KEY")) {
            conditionRule.run();
            return parseIndex(tokens, IndexKind.NON_UNIQUE, null);
        }
        String name = null;
        if (tokens.accept("CONSTRAINT")) {
            conditionRule.run();
            name = NameParser.parseOptionalIdentifier(tokens);
        }
        if (tokens.acceptSequence("PRIMARY", "KEY")) {
            conditionRule.run();
            return parseIndex(tokens, IndexKind.PRIMARY, name);
        }
        if (tokens.accept("UNIQUE")) {
            tokens.acceptAny("INDEX", "KEY");
            conditionRule.run();
            return parseIndex(tokens, IndexKind.UNIQUE, name);
        }
        if (tokens.acceptSequence("FOREIGN", "KEY")) {
            conditionRule.run();
            return parseReferences(
                    tokens, name, NameParser.parseOptionalIdentifier(tokens), NameParser.parseIdentifierList(tokens));
        }
        return parseCheck(tokens, name, null);
    }

    static void rejectUnsupportedIndexKind(TokenCursor tokens) {
        tokens.rejectUnsupported("the index type ", "FULLTEXT", "SPATIAL");
    }

    static @Nullable String parseConstraintName(TokenCursor tokens) {
        return tokens.accept("CONSTRAINT") ? NameParser.parseOptionalIdentifier(tokens) : null;
    }

    static CheckDefinition parseCheck(TokenCursor tokens, @Nullable String name, @Nullable String columnName) {
        tokens.expect("CHECK");
        StoredExpression condition = parseStoredCondition(tokens);
        boolean enforced = tokens.accept("ENFORCED") || !tokens.acceptSequence("NOT", "ENFORCED");
        return new CheckDefinition(name, condition, enforced, columnName);
    }

    /**
     * Parses a parenthesized expression. Its text excludes these parentheses, but as in MySQL an operator has its own,
     * which ORMs strip when they read the definition.
     */
    static StoredExpression parseStoredCondition(TokenCursor tokens) {
        List<Token> consumedTokens = new ArrayList<>();
        ExpressionNode node =
                tokens.parseParenthesized(_ -> tokens.parseRecorded(ExpressionParser::parseExpression, consumedTokens));
        String text = StoredText.formatTokens(consumedTokens, tokens, false);
        boolean isOperator = !(node instanceof ExpressionNode.FunctionCall
                || node instanceof ExpressionNode.Cast
                || ExpressionNodes.getChildren(node).isEmpty());
        return new StoredExpression(node, isOperator && !isParenthesized(consumedTokens) ? "(" + text + ")" : text);
    }

    private static boolean isParenthesized(List<Token> expression) {
        int depth = 0;
        for (Token token : expression.subList(0, expression.size() - 1)) {
            depth += token.getNestingChange();
            if (depth == 0) {
                return false;
            }
        }
        return true;
    }

    static ForeignKeyDefinition parseReferences(
            TokenCursor tokens, @Nullable String name, @Nullable String indexName, List<String> columns) {
        tokens.expect("REFERENCES");
        TableName table = NameParser.parseTableName(tokens);
        List<String> referencedColumns = NameParser.parseOptionalIdentifierList(tokens);
        if (tokens.accept("MATCH")) {
            tokens.rejectUnsupported("MATCH ", "FULL", "PARTIAL");
            tokens.expect("SIMPLE");
        }
        boolean updateFirst = tokens.isAt(1, "UPDATE");
        ReferenceOption first = parseReferenceOption(tokens, updateFirst ? "UPDATE" : "DELETE");
        ReferenceOption second = parseReferenceOption(tokens, updateFirst ? "DELETE" : "UPDATE");
        return new ForeignKeyDefinition(
                name,
                indexName,
                columns,
                table,
                referencedColumns,
                updateFirst ? second : first,
                updateFirst ? first : second);
    }

    /** Consumes USING BTREE or USING HASH. Every index is ordered, as in InnoDB. */
    static boolean acceptIndexAlgorithm(TokenCursor tokens) {
        if (!tokens.acceptAny("USING", "TYPE")) {
            return false;
        }
        tokens.rejectUnsupported("USING ", "RTREE");
        tokens.expectAny("BTREE", "HASH");
        return true;
    }

    /** Parses the column list and the options of an index. */
    static IndexDefinition parseIndexBody(TokenCursor tokens, IndexKind kind, @Nullable String name) {
        List<IndexedColumn> columns = tokens.parseParenthesizedList(ConstraintParser::parseIndexedColumn);
        boolean visible = true;
        String comment = "";
        while (true) {
            if (tokens.accept("COMMENT")) {
                comment = LiteralParser.parseString(tokens);
            } else if (tokens.isAt("IGNORED") || tokens.acceptSequence("NOT", "IGNORED")) {
                visible = !tokens.accept("IGNORED");
            } else if (isAtVisibility(tokens)) {
                visible = parseVisibility(tokens);
            } else if (TableOptionParser.acceptOption(tokens, "KEY_BLOCK_SIZE")) {
                LiteralParser.parseLong(tokens);
            } else if (!acceptIndexAlgorithm(tokens)) {
                return new IndexDefinition(kind, name, columns, visible, comment);
            }
        }
    }

    static boolean isAtVisibility(TokenCursor tokens) {
        return tokens.isAt("VISIBLE") || tokens.isAt("INVISIBLE");
    }

    static boolean parseVisibility(TokenCursor tokens) {
        return tokens.expectAny("VISIBLE", "INVISIBLE").equals("VISIBLE");
    }

    private static IndexDefinition parseIndex(TokenCursor tokens, IndexKind kind, @Nullable String constraintName) {
        String indexName = NameParser.parseOptionalIdentifier(tokens);
        acceptIndexAlgorithm(tokens);
        return parseIndexBody(tokens, kind, indexName != null ? indexName : constraintName);
    }

    private static IndexedColumn parseIndexedColumn(TokenCursor tokens) {
        if (tokens.isAt("(")) {
            return IndexedColumn.ofExpression(
                    parseStoredCondition(tokens).text(), QueryClauseParser.parseDescending(tokens));
        }
        String name = NameParser.parseIdentifier(tokens);
        int prefixLength = 0;
        if (tokens.isAt("(")) {
            prefixLength = tokens.parseParenthesized(LiteralParser::parseInt);
            if (prefixLength == 0) {
                throw new SqlException(ErrorCode.KEY_PART_0, name);
            }
        }
        return new IndexedColumn(name, prefixLength, QueryClauseParser.parseDescending(tokens));
    }

    private static ReferenceOption parseReferenceOption(TokenCursor tokens, String event) {
        if (!tokens.acceptSequence("ON", event) || tokens.acceptSequence("NO", "ACTION")) {
            return ReferenceOption.NO_ACTION;
        }
        if (tokens.accept("SET")) {
            // InnoDB accepts SET DEFAULT, and treats it as RESTRICT.
            return tokens.expectAny("NULL", "DEFAULT").equals("NULL")
                    ? ReferenceOption.SET_NULL
                    : ReferenceOption.RESTRICT;
        }
        return ReferenceOption.valueOf(tokens.expectAny("RESTRICT", "CASCADE"));
    }
}
