package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ExpressionNode.FunctionCall;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ExpressionNode.Unary;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexDefinition;
import io.blipdb.sql.parser.tree.TableElement.IndexKind;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import io.blipdb.sql.parser.tree.UnaryOperator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one column definition, whose attributes come in any order. */
final class ColumnParser {
    private static final ImmutableSet<String> CURRENT_TIME_FUNCTIONS =
            Keywords.splitWords("CURRENT_TIMESTAMP NOW LOCALTIME LOCALTIMESTAMP");
    private static final DataType SERIAL_TYPE =
            new DataType(DataType.Name.BIGINT, null, null, true, false, null, null, false, List.of());

    /** A column, and the constraints that were written as its attributes. */
    record ParsedColumn(ColumnDefinition column, List<TableElement> constraints) {}

    private final TokenCursor tokens;
    private final String name;
    private final Set<IndexKind> indexKinds = EnumSet.noneOf(IndexKind.class);
    private final List<TableElement> constraints = new ArrayList<>();
    private DataType type = SERIAL_TYPE;
    private @Nullable Boolean nullable;
    private @Nullable StoredExpression defaultValue;
    private boolean expressionDefault;
    private @Nullable StoredExpression onUpdate;
    private boolean autoIncrement;
    private @Nullable StoredExpression generatedAs;
    private boolean stored;
    private boolean visible = true;
    private String comment = "";

    private ColumnParser(TokenCursor tokens) {
        this.tokens = tokens;
        this.name = NameParser.parseIdentifier(tokens);
    }

    static ParsedColumn parseColumn(TokenCursor tokens) {
        return tokens.parseTracked(_ -> new ColumnParser(tokens).parseDefinition());
    }

    /** Parses what follows DEFAULT. */
    static StoredExpression parseDefault(TokenCursor tokens) {
        if (tokens.isAt("(")) {
            return ConstraintParser.parseStoredCondition(tokens);
        }
        if (CURRENT_TIME_FUNCTIONS.contains(tokens.peekKeyword())) {
            return parseCurrentTime(tokens);
        }
        return StoredText.parseStoredExpression(
                tokens, isAtExpressionDefault(tokens) ? OperandParser::parseOperand : ColumnParser::parseSignedLiteral);
    }

    /** MariaDB needs no parentheses around a function call or a quoted column name. */
    static boolean isAtExpressionDefault(TokenCursor tokens) {
        return tokens.isAt("(")
                || tokens.isAt(TokenType.QUOTED_IDENTIFIER)
                || SequenceParser.isAtValueFor(tokens)
                || (FunctionParser.isAtFunction(tokens) && !CURRENT_TIME_FUNCTIONS.contains(tokens.peekKeyword()));
    }

    private ParsedColumn parseDefinition() {
        if (tokens.accept("SERIAL")) {
            applySerial();
        } else {
            type = DataTypeParser.parseColumnType(tokens);
        }
        acceptCollation();
        if (tokens.acceptSequence("GENERATED", "ALWAYS", "AS") || tokens.accept("AS")) {
            if (tokens.isAt("ROW")) {
                throw SqlException.unsupported("system versioning");
            }
            generatedAs = ConstraintParser.parseStoredCondition(tokens);
            stored = !tokens.accept("VIRTUAL") && tokens.acceptAny("STORED", "PERSISTENT");
        }
        do {
            TableOptionParser.rejectSystemVersioning(tokens);
            tokens.rejectUnsupported("the column attribute ", "SRID", "ENGINE_ATTRIBUTE", "SECONDARY_ENGINE_ATTRIBUTE");
        } while (acceptValueAttribute() || acceptConstraint() || acceptCollation() || acceptDescriptiveAttribute());
        for (IndexKind kind : indexKinds) {
            constraints.add(new IndexDefinition(kind, null, List.of(new IndexedColumn(name, 0, false)), true, ""));
        }
        return new ParsedColumn(
                new ColumnDefinition(
                        name,
                        type,
                        nullable,
                        defaultValue,
                        expressionDefault,
                        onUpdate,
                        autoIncrement,
                        generatedAs,
                        stored,
                        visible,
                        comment),
                List.copyOf(constraints));
    }

    private boolean acceptValueAttribute() {
        if (tokens.acceptSequence("NOT", "NULL")) {
            nullable = false;
        } else if (tokens.accept("NULL")) {
            nullable = true;
        } else if (tokens.accept("DEFAULT")) {
            expressionDefault = isAtExpressionDefault(tokens);
            defaultValue = tokens.parseTracked(ColumnParser::parseDefault);
        } else if (tokens.acceptSequence("ON", "UPDATE")) {
            onUpdate = tokens.parseTracked(ColumnParser::parseCurrentTime);
        } else if (tokens.accept("AUTO_INCREMENT")) {
            // It overrides a preceding NULL.
            if (Boolean.TRUE.equals(nullable)) {
                nullable = false;
            }
            autoIncrement = true;
        } else if (tokens.acceptSequence("SERIAL", "DEFAULT", "VALUE")) {
            applySerial();
        } else {
            return false;
        }
        return true;
    }

    private boolean acceptConstraint() {
        if (tokens.acceptSequence("PRIMARY", "KEY") || tokens.accept("KEY")) {
            indexKinds.add(IndexKind.PRIMARY);
        } else if (tokens.accept("UNIQUE")) {
            tokens.accept("KEY");
            indexKinds.add(IndexKind.UNIQUE);
        } else if (tokens.isAt("CONSTRAINT") || tokens.isAt("CHECK")) {
            constraints.add(ConstraintParser.parseCheck(tokens, ConstraintParser.parseConstraintName(tokens), name));
        } else if (tokens.isAt("REFERENCES")) {
            // In MySQL 8.4 this attribute creates no foreign key, and existing data can depend on that.
            tokens.parseTracked(_ -> ConstraintParser.parseReferences(tokens, null, null, List.of(name)));
        } else {
            return false;
        }
        return true;
    }

    private boolean acceptCollation() {
        String collation = NameParser.parseOptionalCollation(tokens);
        if (collation != null) {
            type = type.withCollation(collation);
        }
        return collation != null;
    }

    /** COLUMN_FORMAT and STORAGE have no effect outside NDB. */
    private boolean acceptDescriptiveAttribute() {
        if (tokens.accept("COMMENT")) {
            comment = LiteralParser.parseString(tokens);
        } else if (ConstraintParser.isAtVisibility(tokens)) {
            visible = ConstraintParser.parseVisibility(tokens);
        } else if (tokens.acceptAny("COLUMN_FORMAT", "STORAGE")) {
            tokens.expectAny("DEFAULT", "FIXED", "DYNAMIC", "DISK", "MEMORY");
        } else {
            return false;
        }
        return true;
    }

    private void applySerial() {
        nullable = false;
        autoIncrement = true;
        indexKinds.add(IndexKind.UNIQUE);
    }

    private static StoredExpression parseCurrentTime(TokenCursor tokens) {
        if (!CURRENT_TIME_FUNCTIONS.contains(tokens.peekKeyword())) {
            throw tokens.createError("expected CURRENT_TIMESTAMP");
        }
        return StoredText.parseStoredExpression(tokens, _ -> {
            boolean hasParentheses = tokens.advance().keyword().equals("NOW") || tokens.isAt("(");
            return new FunctionCall(
                    "NOW", hasParentheses ? tokens.parseParenthesized(FunctionParser::parsePrecision) : List.of());
        });
    }

    private static ExpressionNode parseSignedLiteral(TokenCursor tokens) {
        boolean negative = tokens.isAt("-");
        boolean signed = tokens.acceptAny("+", "-");
        ExpressionNode value = LiteralParser.parseOptionalLiteral(tokens);
        if (value == null || (signed && !(value instanceof Literal literal && literal.value() instanceof Number))) {
            throw tokens.createError("expected a literal, a function call or a parenthesized expression");
        }
        return negative ? new Unary(UnaryOperator.NEGATE, value) : value;
    }
}
