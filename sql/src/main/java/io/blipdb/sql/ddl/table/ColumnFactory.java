package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.blipdb.sql.binder.DataTypes;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.StoredValues;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ParsePhaseException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.LiteralKind;
import io.blipdb.sql.parser.tree.StoredExpression;
import io.blipdb.sql.parser.tree.TableElement.ColumnDefinition;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.ColumnAssigner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the definition of one column. */
final class ColumnFactory {

    private ColumnFactory() {}

    /** Returns the column without a slot. */
    static Column createColumn(ColumnDefinition definition, Collation tableCollation, EvaluationContext context) {
        String name = definition.name();
        SqlType type = resolveType(definition, tableCollation);
        boolean nullable = requireNonNullElse(definition.nullable(), !definition.autoIncrement());
        StoredExpression onUpdate = definition.onUpdate();
        String onUpdateText = onUpdate == null ? null : ValueSource.formatCurrentTimestamp(type);
        Column column = new Column(
                name,
                Column.UNASSIGNED_SLOT,
                type,
                nullable,
                ValueSource.NONE,
                onUpdateText,
                Column.Visibility.VISIBLE,
                definition.comment(),
                null);
        return column.withSource(createSource(definition, column, context)).withVisibility(definition.visible());
    }

    /** Returns the type of {@code definition}, after the checks of its attributes that MySQL's parser makes. */
    static SqlType resolveType(ColumnDefinition definition, Collation tableCollation) {
        SqlType type = DataTypes.resolve(definition.type(), tableCollation, definition.name());
        if (definition.onUpdate() != null && !matchesTimestampType(definition.onUpdate(), type)) {
            throw new ParsePhaseException(ErrorCode.INVALID_ON_UPDATE, definition.name());
        }
        if (definition.autoIncrement() && definition.generatedAs() == null && !type.isInteger()) {
            throw new ParsePhaseException(ErrorCode.WRONG_FIELD_SPEC, definition.name());
        }
        return type;
    }

    /** Rejects a default of NULL or CURRENT_TIMESTAMP, without parentheses, that the column {@code name} cannot have. */
    static void checkDefaultKeyword(StoredExpression value, String name, SqlType type, boolean nullable) {
        if (value.expression() instanceof ExpressionNode.FunctionCall
                ? !matchesTimestampType(value, type)
                : !nullable && value.expression().equals(ExpressionNode.Literal.NULL)) {
            throw new ParsePhaseException(ErrorCode.INVALID_DEFAULT, name);
        }
    }

    /** Returns the source for {@code DEFAULT value}. A literal is converted now, in the session's time zone. */
    static ValueSource createDefault(
            Column column, StoredExpression value, boolean parenthesized, EvaluationContext context) {
        SqlType type = column.type();
        if (parenthesized) {
            return ValueSource.ofExpression(ValueSource.Kind.EXPRESSION, value.text());
        }
        checkDefaultKeyword(value, column.name(), type, column.nullable());
        if (value.expression() instanceof ExpressionNode.FunctionCall) {
            return ValueSource.ofExpression(ValueSource.Kind.EXPRESSION, ValueSource.formatCurrentTimestamp(type));
        }
        Expression literal = TableExpressions.bindNode(value.expression(), List.of());
        Object literalValue = literal.evaluate(new Object[0], context);
        if (literalValue == null) {
            if (!column.nullable()) {
                throw new SqlException(ErrorCode.INVALID_DEFAULT, column.name());
            }
            return ValueSource.NONE;
        }
        if (refusesLiteralDefault(type)) {
            if (context.isStrict()) {
                throw new SqlException(ErrorCode.BLOB_CANT_HAVE_DEFAULT, column.name());
            }
            // MariaDB allows such a default, and dumps are restored without strict mode.
            return ValueSource.ofExpression(ValueSource.Kind.EXPRESSION, value.text());
        }
        boolean takesConnectionBytes = type.family() == TypeFamily.BINARY
                && literalValue instanceof String
                && value.expression() instanceof ExpressionNode.Literal;
        return createConstantDefault(
                column,
                literalValue,
                takesConnectionBytes ? Values.inferType(literalValue, getConnectionCollation(context)) : literal.type(),
                context);
    }

    /** Returns whether a literal default other than NULL is error 1101 for {@code type} in strict mode. */
    static boolean refusesLiteralDefault(SqlType type) {
        return type.isLargeObject() || type.kind() == TypeKind.JSON;
    }

    private static Collation getConnectionCollation(EvaluationContext context) {
        return Collation.forName(String.valueOf(context.getSession()
                .getSystemVariable(VariableScope.SESSION, "collation_connection")
                .value()));
    }

    /** Returns the source for the default {@code value}, which must be valid for {@code column}. */
    static ValueSource createConstantDefault(
            Column column, Object value, SqlType valueType, EvaluationContext context) {
        SqlType type = column.type();
        try {
            var strictContext = new StrictEvaluationContext(context);
            return ValueSource.ofConstant(
                    type,
                    requireNonNull(new ColumnAssigner(column.name(), type).assign(value, valueType, 1, strictContext)));
        } catch (SqlException invalidValue) {
            throw invalidValue.isTransient()
                    ? invalidValue
                    : new SqlException(ErrorCode.INVALID_DEFAULT, column.name()).withCause(invalidValue);
        }
    }

    /** Makes the default of {@code column} independent of the database of the session that inserts a row. */
    static Column qualifySequence(Column column, String database) {
        String text = column.source().expression();
        List<ExpressionNode> nodes = text == null ? List.of() : TableExpressions.listNodes(text);
        for (int index = 0; index < nodes.size(); index++) {
            if (nodes.get(index) instanceof ExpressionNode.FunctionCall(String function, List<ExpressionNode> arguments)
                    && function.matches("(NEXT|LAST|SET)VAL")
                    && arguments.getFirst().equals(ExpressionNode.Literal.ofString(""))
                    && arguments.get(1) instanceof ExpressionNode.Literal(LiteralKind _, String name)) {
                if (index > 0 || !function.equals("NEXTVAL")) {
                    throw SqlException.unsupported("a sequence without its database in the expression of a column");
                }
                String qualifiedName = SqlQuoting.quoteName(new QualifiedName(database, name), null);
                return column.withSource(
                        ValueSource.ofExpression(column.source().kind(), "nextval(" + qualifiedName + ")"));
            }
        }
        return column;
    }

    /** Returns the encoded value that existing rows have in the added {@code column}, unless they are rebuilt. */
    static byte @Nullable [] computeMissingValue(Column column, EvaluationContext context) {
        SqlType type = column.type();
        if (column.source().isCurrentTimestamp(type)) {
            Expression now = TableExpressions.bindText(ValueSource.formatCurrentTimestamp(type), List.of());
            return StoredValues.encodeValue(
                    type,
                    new ColumnAssigner(column.name(), type)
                            .assign(now.evaluate(new Object[0], context), now.type(), 1, context));
        }
        if (column.source().kind() == ValueSource.Kind.NONE && !column.nullable()) {
            return StoredValues.encodeValue(type, Values.getImplicitDefault(type));
        }
        return column.source().encodedConstant();
    }

    private static ValueSource createSource(ColumnDefinition definition, Column column, EvaluationContext context) {
        StoredExpression defaultValue = definition.defaultValue();
        if (definition.generatedAs() != null) {
            if (defaultValue != null || definition.autoIncrement() || definition.onUpdate() != null) {
                String attribute =
                        defaultValue != null ? "DEFAULT" : definition.autoIncrement() ? "AUTO_INCREMENT" : "ON UPDATE";
                throw new SqlException(ErrorCode.WRONG_USAGE, attribute, "generated column");
            }
            SessionDependencies.checkNewExpression(
                    definition.generatedAs().text(),
                    ErrorCode.GENERATED_COLUMN_NAMED_FUNCTION_IS_NOT_ALLOWED,
                    column.name());
            return ValueSource.ofExpression(
                    definition.stored() ? ValueSource.Kind.GENERATED_STORED : ValueSource.Kind.GENERATED_VIRTUAL,
                    definition.generatedAs().text());
        }
        if (definition.autoIncrement()) {
            if (defaultValue != null && !defaultValue.expression().equals(ExpressionNode.Literal.NULL)) {
                throw new SqlException(ErrorCode.INVALID_DEFAULT, column.name());
            }
            return ValueSource.AUTO_INCREMENT;
        }
        return defaultValue == null
                ? ValueSource.NONE
                : createDefault(column, defaultValue, definition.expressionDefault(), context);
    }

    private static boolean matchesTimestampType(StoredExpression currentTimestamp, SqlType type) {
        return (type.kind() == TypeKind.DATETIME || type.kind() == TypeKind.TIMESTAMP)
                && TableExpressions.bindNode(currentTimestamp.expression(), List.of())
                                .type()
                                .scale()
                        == type.scale();
    }
}
