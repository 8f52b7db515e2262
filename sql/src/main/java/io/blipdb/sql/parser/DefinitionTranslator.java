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
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link SourceDialect#translateStatement} that spells out what the source implies in a definition. */
final class DefinitionTranslator {
    static final String MARIADB_JSON_TYPE = "LONGTEXT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin";

    private final String sql;
    private final SourceDialect dialect;
    private final Statement statement;
    private final IdentityHashMap<Object, TextRange> ranges;
    private final TextEdits edits = new TextEdits();

    DefinitionTranslator(String sql, SourceDialect dialect) {
        this.sql = sql;
        this.dialect = dialect;
        TokenCursor tokens = dialect.openCursor(sql, 0);
        ranges = tokens.trackRanges();
        statement = StatementParser.parseStatement(tokens);
    }

    String translateDefinitions() {
        if (statement instanceof SchemaStatement.DefineProgram) {
            ranges.forEach((node, range) -> {
                if (node instanceof SchemaStatement embedded) {
                    translateDefinition(embedded, range);
                }
            });
        } else if (statement instanceof SchemaStatement definition) {
            translateDefinition(definition, new TextRange(0, sql.length()));
        }
        return edits.applyTo(sql);
    }

    private void translateDefinition(SchemaStatement definition, TextRange range) {
        if (definition instanceof SchemaStatement.CreateView) {
            return;
        }
        TokenCursor tokens = dialect.openCursor(sql, range.start());
        List<Integer> characterSetEnds = new ArrayList<>();
        boolean hasCollationOption = false;
        int depth = 0;
        while (!tokens.isAt(TokenType.END) && tokens.peek().start() < range.end() && !tokens.isAt("SELECT")) {
            ParsedColumn column = findNode(
                    ParsedColumn.class, tokens.peek().start(), tokens.peek().end());
            if (column != null) {
                translateColumn(definition, column, tokens, depth > 0);
            } else if (depth == 0 && NameParser.acceptCharacterSetKeyword(tokens)) {
                tokens.accept("=");
                Token name = tokens.peek();
                if (dialect.needsCollation(name.type() == TokenType.STRING ? name.getString() : name.name())) {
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
    }

    /** Consumes the column. {@code isInList} is false for an action of ALTER TABLE without parentheses. */
    private void translateColumn(
            SchemaStatement definition, ParsedColumn parsed, TokenCursor tokens, boolean isInList) {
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
        if (dialect.needsCollation(type)) {
            insertCollation(typeEnd);
        }
        if (type.name() == DataType.Name.TIMESTAMP && !dialect.hasExplicitTimestampDefaults()) {
            translateImplicitTimestamp(column, typeEnd);
        }
        ForeignKeyDefinition reference = findNode(ForeignKeyDefinition.class, nameEnd, end);
        if (reference != null) {
            edits.replaceText(getRange(reference).start(), getRange(reference).end(), "");
        }
        if (!dialect.isMariaDb()) {
            return;
        }
        translateLargeObjectDefault(column);
        translateCurrentTime(column.expressionDefault() ? null : column.defaultValue(), type);
        translateCurrentTime(column.onUpdate(), type);
        String quotedName = SqlText.quoteIdentifier(column.name());
        if (type.name() == DataType.Name.JSON) {
            edits.replaceText(nameEnd, typeEnd, " " + MARIADB_JSON_TYPE + " ");
            if (parsed.constraints().stream().noneMatch(CheckDefinition.class::isInstance)) {
                edits.insertText(end, " " + formatJsonCheck(column.name()));
            }
        }
        if (reference != null) {
            // Only MariaDB makes a foreign key of a column's REFERENCES.
            TextRange range = getRange(reference);
            constraints.add("FOREIGN KEY (%s) %s".formatted(quotedName, sql.substring(range.start(), range.end())));
        }
        constraints.forEach(constraint -> addConstraint(definition, constraint, tokens, isInList));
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
            edits.replaceText(start, end, "");
            constraints.add("CONSTRAINT %s %s"
                    .formatted(
                            SqlText.quoteIdentifier(SourceDialect.COLUMN_CHECK_PREFIX + columnName),
                            sql.substring(start, end)));
        } else if (condition instanceof ExpressionNode.FunctionCall call
                && call.name().equalsIgnoreCase("json_valid")
                && call.arguments().getFirst() instanceof ExpressionNode.ColumnReference) {
            edits.replaceText(start, end, formatJsonCheck(columnName));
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
            edits.insertText(typeEnd, " NOT NULL");
        }
    }

    /** Only MariaDB accepts a literal without parentheses as the default of such a column. */
    private void translateLargeObjectDefault(ColumnDefinition column) {
        StoredExpression value = column.defaultValue();
        if (value != null
                && !column.expressionDefault()
                && !value.expression().equals(ExpressionNode.Literal.NULL)
                && column.type().name().name().matches(".*(TEXT|BLOB|JSON)")) {
            edits.insertText(getRange(value).start(), "(");
            edits.insertText(getRange(value).end(), ")");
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
            edits.replaceText(
                    getRange(value).start(),
                    getRange(value).end(),
                    precision == 0 || precision > columnPrecision
                            ? "CURRENT_TIMESTAMP(" + columnPrecision + ")"
                            : "(NOW(" + precision + "))");
        }
    }

    /** Adds a constraint of the table after the column at whose end {@code tokens} are. */
    private void addConstraint(SchemaStatement definition, String constraint, TokenCursor tokens, boolean isInList) {
        if (definition instanceof SchemaStatement.AlterTable alter
                && alter.actions().stream().anyMatch(AlterAction.Conditional.class::isInstance)) {
            throw SqlException.unsupported(
                    "a check of other columns or the REFERENCES of a column together with IF EXISTS or IF NOT EXISTS");
        }
        if (tokens.accept("AFTER")) {
            tokens.advance();
        } else {
            tokens.accept("FIRST");
        }
        edits.insertText(tokens.peek().start(), ", " + (isInList ? "" : "ADD ") + constraint + " ");
    }

    private void insertCollation(int offset) {
        edits.insertText(offset, " COLLATE " + dialect.utf8mb4Collation() + " ");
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
}
