package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ColumnParser.ParsedColumn;
import io.blipdb.sql.parser.TokenCursor.TextRange;
import io.blipdb.sql.parser.tree.AlterAction;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.Statement;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement.CheckDefinition;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.TableElement.ForeignKeyDefinition;
import io.blipdb.sql.type.CharacterSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link SourceDialect#translateStatement} that spells out what the source implies in a definition. */
final class DefinitionTranslator {
    private record Edit(int start, int end, String text) {}

    private final String sql;
    private final SourceDialect dialect;
    private final Statement statement;
    private final IdentityHashMap<Object, TextRange> ranges;
    private final List<Edit> edits = new ArrayList<>();

    DefinitionTranslator(String sql, SourceDialect dialect) {
        this.sql = sql;
        this.dialect = dialect;
        TokenCursor tokens = openCursor();
        ranges = tokens.trackRanges();
        statement = StatementParser.parseStatement(tokens);
    }

    String translateDefinitions() {
        if (!(statement instanceof SchemaStatement)
                || statement instanceof SchemaStatement.CreateView
                || statement instanceof SchemaStatement.DefineProgram) {
            return sql;
        }
        List<Integer> characterSetEnds = new ArrayList<>();
        boolean hasCollationOption = false;
        int depth = 0;
        for (TokenCursor tokens = openCursor(); !tokens.isAt(TokenType.END); ) {
            ParsedColumn column = findNode(
                    ParsedColumn.class, tokens.peek().start(), tokens.peek().end());
            if (column != null) {
                translateColumn(column, tokens, depth > 0);
            } else if (depth == 0 && NameParser.acceptCharacterSetKeyword(tokens)) {
                tokens.accept("=");
                Token name = tokens.peek();
                if (needsCollation(name.type() == TokenType.STRING ? name.getString() : name.name())) {
                    characterSetEnds.add(name.end());
                }
            } else {
                hasCollationOption |= depth == 0 && tokens.isAt("COLLATE");
                depth += tokens.advance().getNestingChange();
            }
        }
        if (!hasCollationOption) {
            characterSetEnds.forEach(this::insertCollation);
        }
        return applyEdits();
    }

    /** Consumes the column. {@code isInList} is false for an action of ALTER TABLE without parentheses. */
    private void translateColumn(ParsedColumn parsed, TokenCursor tokens, boolean isInList) {
        ColumnDefinition column = parsed.column();
        DataType type = column.type();
        int end = getRange(parsed).end();
        int nameEnd = tokens.advance().end();
        if (!tokens.accept("SERIAL")) {
            DataTypeParser.parseColumnType(tokens);
        }
        int typeEnd = nameEnd + tokens.getTextFrom(nameEnd, sql.length()).length();
        List<String> constraints = new ArrayList<>();
        while (tokens.peek().start() < end) {
            if (dialect.isMariaDb() && tokens.isAt("CHECK") && tokens.isAt(1, "(")) {
                translateCheck(column.name(), tokens, constraints);
            } else {
                tokens.advance();
            }
        }
        if (type.collation() == null && !type.binaryCollation() && needsCollation(type.characterSet())) {
            insertCollation(typeEnd);
        }
        if (type.name() == DataType.Name.TIMESTAMP && !dialect.hasExplicitTimestampDefaults()) {
            translateImplicitTimestamp(column, typeEnd);
        }
        ForeignKeyDefinition reference = findNode(ForeignKeyDefinition.class, nameEnd, end);
        if (reference != null) {
            edits.add(new Edit(getRange(reference).start(), getRange(reference).end(), ""));
        }
        if (!dialect.isMariaDb()) {
            return;
        }
        translateLargeObjectDefault(column);
        translateCurrentTime(column.expressionDefault() ? null : column.defaultValue(), type);
        translateCurrentTime(column.onUpdate(), type);
        String quotedName = SqlText.quoteIdentifier(column.name());
        if (type.name() == DataType.Name.JSON) {
            edits.add(new Edit(nameEnd, typeEnd, " LONGTEXT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin "));
            if (parsed.constraints().stream().noneMatch(CheckDefinition.class::isInstance)) {
                insertText(end, " " + formatJsonCheck(column.name()));
            }
        }
        if (reference != null) {
            // Only MariaDB makes a foreign key of a column's REFERENCES.
            TextRange range = getRange(reference);
            constraints.add("FOREIGN KEY (%s) %s".formatted(quotedName, sql.substring(range.start(), range.end())));
        }
        constraints.forEach(constraint -> addConstraint(constraint, tokens, isInList));
    }

    /** Consumes the check of a column. One that uses another column is moved to {@code constraints}, those of the table. */
    private void translateCheck(String columnName, TokenCursor tokens, List<String> constraints) {
        int start = tokens.advance().start();
        tokens.expect("(");
        ExpressionNode condition = ExpressionParser.parseExpression(tokens);
        int end = tokens.advance().end();
        if (ExpressionNodes.containsMatch(
                condition,
                node -> node instanceof ExpressionNode.ColumnReference column
                        && !column.name().equalsIgnoreCase(columnName))) {
            edits.add(new Edit(start, end, ""));
            constraints.add("CONSTRAINT %s %s"
                    .formatted(
                            SqlText.quoteIdentifier(SourceDialect.COLUMN_CHECK_PREFIX + columnName),
                            sql.substring(start, end)));
        } else if (condition instanceof ExpressionNode.FunctionCall call
                && call.name().equalsIgnoreCase("json_valid")
                && call.arguments().getFirst() instanceof ExpressionNode.ColumnReference) {
            edits.add(new Edit(start, end, formatJsonCheck(columnName)));
        }
    }

    /** This spelling, which is that of MariaDB's dumps, identifies a JSON column. */
    private static String formatJsonCheck(String columnName) {
        return "CHECK (json_valid(" + SqlText.quoteIdentifier(columnName) + "))";
    }

    /** The column is NOT NULL. Its default, if none is written, depends on the table's other columns. */
    private void translateImplicitTimestamp(ColumnDefinition column, int typeEnd) {
        if (Boolean.TRUE.equals(column.nullable()) || column.generatedAs() != null) {
            return;
        }
        if (column.defaultValue() == null) {
            throw SqlException.unsupported("the TIMESTAMP column " + column.name()
                    + " without NULL or DEFAULT under explicit_defaults_for_timestamp = OFF");
        }
        if (column.nullable() == null) {
            insertText(typeEnd, " NOT NULL");
        }
    }

    /** Only MariaDB accepts a literal without parentheses as the default of such a column. */
    private void translateLargeObjectDefault(ColumnDefinition column) {
        StoredExpression value = column.defaultValue();
        if (value != null
                && !column.expressionDefault()
                && !value.expression().equals(ExpressionNode.Literal.NULL)
                && column.type().name().name().matches(".*(TEXT|BLOB|JSON)")) {
            insertText(getRange(value).start(), "(");
            insertText(getRange(value).end(), ")");
        }
    }

    /** MariaDB gives CURRENT_TIMESTAMP the precision of {@code type}, unless it has a lower one other than 0. */
    private void translateCurrentTime(@Nullable StoredExpression value, DataType type) {
        if (value == null
                || !(value.expression() instanceof ExpressionNode.FunctionCall call)
                || (type.name() != DataType.Name.DATETIME && type.name() != DataType.Name.TIMESTAMP)) {
            return;
        }
        long precision = !call.arguments().isEmpty()
                        && call.arguments().getFirst() instanceof ExpressionNode.Literal(var _, Number number)
                ? number.longValue()
                : 0;
        long columnPrecision = requireNonNullElse(type.length(), 0L);
        if (precision != columnPrecision) {
            edits.add(new Edit(
                    getRange(value).start(),
                    getRange(value).end(),
                    precision == 0 || precision > columnPrecision
                            ? "CURRENT_TIMESTAMP(" + columnPrecision + ")"
                            : "(NOW(" + precision + "))"));
        }
    }

    /** Adds a constraint of the table after the column at whose end {@code tokens} are. */
    private void addConstraint(String constraint, TokenCursor tokens, boolean isInList) {
        if (statement instanceof SchemaStatement.AlterTable alter
                && alter.actions().stream().anyMatch(AlterAction.Conditional.class::isInstance)) {
            throw SqlException.unsupported(
                    "a check of other columns or the REFERENCES of a column together with IF EXISTS or IF NOT EXISTS");
        }
        if (tokens.accept("AFTER")) {
            tokens.advance();
        } else {
            tokens.accept("FIRST");
        }
        insertText(tokens.peek().start(), ", " + (isInList ? "" : "ADD ") + constraint + " ");
    }

    private boolean needsCollation(@Nullable String characterSetName) {
        return CharacterSet.UTF8MB4.getName().equalsIgnoreCase(characterSetName) && dialect.utf8mb4Collation() != null;
    }

    private void insertCollation(int offset) {
        insertText(offset, " COLLATE " + dialect.utf8mb4Collation() + " ");
    }

    private void insertText(int offset, String text) {
        edits.add(new Edit(offset, offset, text));
    }

    /** Insertions at one offset keep their order. */
    private String applyEdits() {
        edits.sort(Comparator.comparingInt(Edit::start).thenComparingInt(Edit::end));
        var text = new StringBuilder();
        int previousEnd = 0;
        for (Edit edit : edits) {
            text.append(sql, previousEnd, edit.start()).append(edit.text());
            previousEnd = edit.end();
        }
        return text.append(sql, previousEnd, sql.length()).toString();
    }

    /** Returns the node of {@code type} that starts in {@code [start, end)}. */
    private <T> @Nullable T findNode(Class<T> type, int start, int end) {
        return ranges.entrySet().stream()
                .filter(entry -> type.isInstance(entry.getKey())
                        && entry.getValue().start() >= start
                        && entry.getValue().start() < end)
                .map(entry -> type.cast(entry.getKey()))
                .findFirst()
                .orElse(null);
    }

    private TextRange getRange(Object node) {
        return requireNonNull(ranges.get(node));
    }

    private TokenCursor openCursor() {
        return new TokenCursor(new TokenReader(sql, 0, dialect.options(), new int[0], true));
    }
}
