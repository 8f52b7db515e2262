package io.blipdb.sql.executor.write.table;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.HiddenRowId;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.StatementInputs;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.ColumnAssigner;
import org.jspecify.annotations.Nullable;

/** Converts values for one column, and supplies its default. */
public final class ColumnWriter {
    private final String tableName;
    private final Column column;
    private final int position;
    private final ColumnAssigner assigner;
    private final @Nullable Object constantDefault;

    /** The expression of a generated column or of a computed default. */
    private final @Nullable Expression sourceExpression;

    private final @Nullable Expression onUpdateExpression;

    ColumnWriter(Table table, int position) {
        this.column = table.getColumns().get(position);
        this.position = position;
        this.tableName = table.getName();
        this.assigner = new ColumnAssigner(column.name(), column.type());
        this.constantDefault = isRequired() ? Values.getImplicitDefault(column.type()) : column.decodeConstantDefault();
        this.sourceExpression =
                column.source().expression() == null ? null : TableExpressions.bindOrDeferError(column, table);
        this.onUpdateExpression = bindOptionalText(column.onUpdateExpression(), table);
    }

    public String getTableName() {
        return tableName;
    }

    public Column getColumn() {
        return column;
    }

    public int getPosition() {
        return position;
    }

    /** Returns whether omitting the column is invalid. An ENUM defaults to its first member. */
    public boolean lacksDefault() {
        return column.lacksDefault() && column.type().kind() != TypeKind.ENUM;
    }

    public boolean hasComputedDefault() {
        return column.source().kind() == ValueSource.Kind.EXPRESSION || column.isRowId();
    }

    /** Returns the declared or implicit default; null if that is NULL or computed. */
    public @Nullable Object getConstantDefault() {
        return constantDefault;
    }

    /** Returns the default, or the generated value, of this column in {@code row}. */
    public @Nullable Object computeDefault(@Nullable Object[] row, WriteContext context) {
        if (sourceExpression != null) {
            return evaluateValue(sourceExpression, row, context);
        }
        if (lacksDefault()) {
            context.getStatement().reportInvalidData(ErrorCode.NO_DEFAULT_FOR_FIELD, column.name());
        }
        if (column.isRowId()) {
            StatementInputs inputs = context.getStatement().getInputs();
            return inputs.isRecorded()
                    ? inputs.nextRowId(HiddenRowId::generateSeriesStart, HiddenRowId::createSuccessor)
                    : HiddenRowId.generate();
        }
        // Only a new row has its NULL replaced by a generated value.
        return context.isInserting() ? constantDefault : replacePendingId(constantDefault);
    }

    /** Returns the value of ON UPDATE CURRENT_TIMESTAMP, which the column must have. */
    public @Nullable Object computeUpdateTime(@Nullable Object[] row, WriteContext context) {
        return evaluateValue(requireNonNull(onUpdateExpression), row, context);
    }

    public @Nullable Object evaluateValue(Expression expression, @Nullable Object[] frame, WriteContext context) {
        return convertValue(expression.evaluate(frame, context.getStatement()), expression.type(), context);
    }

    /** Returns the value to store. NULL for the AUTO_INCREMENT column of a new row is left for its generator. */
    public @Nullable Object convertValue(@Nullable Object value, SqlType type, WriteContext context) {
        Object stored = assigner.assign(value, type, context.getRowNumber(), context.getStatement());
        context.chargeColumnValue(stored);
        return checkNullability(stored, context);
    }

    /** Returns {@code stored}, or its substitute if it is an invalid NULL. */
    public @Nullable Object checkNullability(@Nullable Object stored, WriteContext context) {
        if (stored != null
                || column.nullable()
                || context.defersNullChecks()
                || (column.isAutoIncrement() && context.isInserting())) {
            return stored;
        }
        context.reportNull(column.name());
        return getSubstituteValue();
    }

    /** Returns what replaces an invalid NULL or a missing field. */
    public Object getSubstituteValue() {
        return column.type().kind() == TypeKind.ENUM ? "" : Values.getImplicitDefault(column.type());
    }

    /** Lets later assignments read this column of {@code row}, whose columns start at {@code frameOffset} in {@code frame}. */
    public void copyToFrame(@Nullable Object[] row, @Nullable Object[] frame, int frameOffset) {
        frame[frameOffset + position] = replacePendingId(row[position]);
    }

    /** An AUTO_INCREMENT value that has not been generated is 0. */
    public @Nullable Object replacePendingId(@Nullable Object value) {
        return value == null && column.isAutoIncrement() && !column.nullable()
                ? Values.getImplicitDefault(column.type())
                : value;
    }

    private boolean isRequired() {
        return !column.nullable() && column.source().kind() == ValueSource.Kind.NONE;
    }

    private static @Nullable Expression bindOptionalText(@Nullable String text, Table table) {
        return text == null ? null : TableExpressions.bindText(text, table.getColumns());
    }
}
