package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.parser.tree.ExpressionNode.ColumnReference;
import io.blipdb.sql.parser.tree.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Inserts clauses into the text of a valid CREATE TABLE or ALTER TABLE. */
public final class DefinitionEditor {
    private final String sql;
    private final ParserOptions options;
    private final TreeMap<Integer, String> insertionsByOffset = new TreeMap<>();
    private final Map<Integer, Integer> replacedEndsByOffset = new TreeMap<>();

    public DefinitionEditor(String sql, ParserOptions options) {
        this.sql = sql;
        this.options = options;
    }

    /** Returns the stored {@code expression} with the columns in {@code newNames} renamed, in the statement's syntax. */
    public String formatExpression(String expression, Map<String, String> newNames) {
        TokenCursor parsed = openCursor(expression, ParserOptions.DEFAULT);
        var ranges = parsed.trackRanges();
        ExpressionParser.parseExpression(parsed);
        Map<Integer, String> namesByEndOffset = new TreeMap<>();
        ranges.forEach((node, range) -> {
            if (node instanceof ColumnReference column && newNames.containsKey(column.name())) {
                namesByEndOffset.put(range.end(), newNames.get(column.name()));
            }
        });
        var text = new StringBuilder();
        int previousEnd = 0;
        for (TokenCursor tokens = openCursor(expression, ParserOptions.DEFAULT); !tokens.isAt(TokenType.END); ) {
            Token token = tokens.advance();
            String newName = namesByEndOffset.get(token.end());
            text.append(expression, previousEnd, token.start());
            if (newName != null) {
                text.append(SqlText.quoteIdentifier(newName));
            } else if (expression.startsWith("||", token.start())) {
                // Under PIPES_AS_CONCAT, the operator would be a concatenation.
                text.append(" OR ");
            } else if (token.type() == TokenType.STRING && options.noBackslashEscapes()) {
                text.append("'").append(token.getString().replace("'", "''")).append("'");
            } else {
                text.append(expression, token.start(), token.end());
            }
            previousEnd = token.end();
        }
        return text.toString();
    }

    /** Inserts {@code actions} before the first action of ALTER TABLE, because none may follow PARTITION BY. */
    public void prependActions(List<String> actions) {
        if (!actions.isEmpty()) {
            TokenCursor tokens = openCursor(sql, options);
            tokens.expect("ALTER");
            tokens.expect("TABLE");
            NameParser.parseTableName(tokens);
            insertText(tokens, " " + String.join(", ", actions) + ", ");
        }
    }

    /** Gives a name from {@code names} to each check that has none and is not the attribute of a column. */
    public void nameTableChecks(Supplier<String> names) {
        for (TokenCursor tokens = openCursor(sql, options); !tokens.isAt(TokenType.END); ) {
            boolean hasKeyword = tokens.isAt("CONSTRAINT");
            if (!tokens.acceptAny("CONSTRAINT", "ADD", "(", ",")) {
                tokens.advance();
            } else if (tokens.isAt("CHECK") && tokens.isAt(1, "(")) {
                insertText(tokens, (hasKeyword ? "" : "CONSTRAINT ") + SqlText.quoteIdentifier(names.get()) + " ");
            }
        }
    }

    /** Makes an expression of the literal in SET DEFAULT, for each column whose name meets {@code columnFilter}. */
    public void parenthesizeDefaults(Predicate<String> columnFilter) {
        for (TokenCursor tokens = openCursor(sql, options); !tokens.isAt(TokenType.END); ) {
            Token name = tokens.advance();
            if (name.isIdentifier()
                    && tokens.acceptSequence("SET", "DEFAULT")
                    && !tokens.isAt("NULL")
                    && !ColumnParser.isAtExpressionDefault(tokens)
                    && columnFilter.test(name.name())) {
                insertText(tokens, "(");
                ColumnParser.parseDefault(tokens);
                insertText(tokens, ")");
            }
        }
    }

    /** Replaces {@code oldName} with {@code newName} in DROP CONSTRAINT. */
    public void renameDroppedConstraint(String oldName, String newName) {
        for (TokenCursor tokens = openCursor(sql, options); !tokens.isAt(TokenType.END); tokens.advance()) {
            if (tokens.acceptSequence("DROP", "CONSTRAINT")) {
                tokens.acceptSequence("IF", "EXISTS");
                Token name = tokens.peek();
                if (name.isIdentifier() && name.name().equalsIgnoreCase(oldName)) {
                    insertText(tokens, SqlText.quoteIdentifier(newName));
                    replacedEndsByOffset.put(name.start(), name.end());
                }
            }
        }
    }

    /** Encloses the references that {@code selector} finds in the statement in a call that makes documents of JSON text. */
    public void convertToDocuments(Function<Statement, List<ColumnReference>> selector) {
        TokenCursor tokens = openCursor(sql, options);
        var ranges = tokens.trackRanges();
        for (ColumnReference column : selector.apply(StatementParser.parseStatement(tokens))) {
            // MariaDB, which may read the cluster's log, has no cast to JSON.
            TokenCursor.TextRange range = requireNonNull(ranges.get(column));
            insertionsByOffset.merge(range.start(), " JSON_EXTRACT(", String::concat);
            insertionsByOffset.merge(range.end(), ", '$')", String::concat);
        }
    }

    public String formatStatement() {
        var text = new StringBuilder(sql);
        insertionsByOffset
                .descendingMap()
                .forEach((offset, insertion) ->
                        text.replace(offset, replacedEndsByOffset.getOrDefault(offset, offset), insertion));
        return text.toString();
    }

    /** Inserts {@code text} before the next token. */
    private void insertText(TokenCursor tokens, String text) {
        insertionsByOffset.merge(tokens.peek().start(), text, String::concat);
    }

    private static TokenCursor openCursor(String text, ParserOptions options) {
        return new TokenCursor(new TokenReader(text, 0, options, new int[0], true));
    }
}
