package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.error.RefusedOperands;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.operator.Casts;
import io.blipdb.sql.type.DoubleFormat;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;

/** Converts the column at {@code position} of an {@code operand} of a set operation, as MySQL's assignment to the common column does. */
record UnionConversions(PlanningState state, Relation operand, int position) {
    /** Lets a DECIMAL item that becomes a string keep the digits beyond its scale, where MySQL does. */
    static void keepDigits(Relation operand, int position) {
        if (operand instanceof QueryBlock block && block.windows().isEmpty()) {
            OutputColumn output = block.outputs().get(position);
            if (!block.distinct()) {
                output.disableRounding();
            } else if (block.grouping() != null) {
                output.refuseRounding();
            }
        }
    }

    Expression convertTo(SqlType type) {
        RowValue value = operand.getValues().get(position);
        Expression source = type.isString() && streamsItems() ? value : state.roundIfAggregate(value);
        if (type.kind() == TypeKind.BINARY) {
            return Casts.createCast(source, type, true);
        }
        if (!type.isString() || !value.type().isNumeric()) {
            return Coercions.coerceTo(source, type);
        }
        return Coercions.coerceTo(
                type.isLargeObject() ? formatForLargeObject(source) : formatForVarchar(source, type), type);
    }

    /** Only a column, also of a temporary table, keeps its display format, or pads a DOUBLE to its scale. */
    private Expression formatForLargeObject(Expression number) {
        SqlType type = number.type();
        boolean hasFormat = !type.equals(type.withoutDisplayFormat());
        RelationColumn column = operand.getColumns().get(position);
        if (hasFormat && hasGroupKeys() && state.getExtremumOutputSlots().get(column.slot())) {
            return Derivation.of(type).apply(Operand.asValue(number), (_, _) -> {
                throw RefusedOperands.GROUPED_DISPLAY_FORMAT.createError();
            });
        }
        if (hasFormat && (!operand.isQueryBlock() || column.description().isColumnCopy())) {
            return number;
        }
        boolean isStreamedDouble = type.kind() == TypeKind.DOUBLE
                && column.description().origin() == null
                && streamsItems()
                && !hasGroupKeys();
        return type.kind() == TypeKind.DECIMAL
                ? formatDecimal(number, Long.MAX_VALUE)
                : Coercions.coerceTo(number, isStreamedDouble ? SqlType.DOUBLE : type.withoutDisplayFormat());
    }

    /** Gives {@code number} all its computed digits that fit {@code target}, without a display format. */
    private Expression formatForVarchar(Expression number, SqlType target) {
        SqlType type = number.type();
        if (type.kind() == TypeKind.DECIMAL) {
            return formatDecimal(number, target.length());
        }
        if (type.kind() != TypeKind.FLOAT && !type.isScaledFloat()) {
            return Coercions.coerceTo(
                    number, type.kind() == TypeKind.YEAR ? SqlType.COMPUTED_YEAR : type.withoutDisplayFormat());
        }
        // Only for a column is the length of the text that of MySQL.
        boolean isColumn = operand.getColumns().get(position).description().isColumnCopy();
        return Derivation.of(SqlType.LONGTEXT).apply(Operand.asDouble(number), (value, _) -> {
            String text = DoubleFormat.formatDouble(value);
            if (text.length() <= target.length()) {
                return text;
            }
            if (!isColumn) {
                throw RefusedOperands.FLOAT_IN_TEXT_UNION.createError();
            }
            return DoubleFormat.formatRounded(value, (int) target.length());
        });
    }

    /** MySQL cuts a quotient off at the length of the column, which differs there if an operand has a single digit. */
    private static Expression formatDecimal(Expression number, long maxLength) {
        return Derivation.of(SqlType.LONGTEXT).apply(Operand.asDecimal(number), (value, _) -> {
            String text = value.toPlainString();
            if (text.length() > maxLength) {
                throw RefusedOperands.QUOTIENT_IN_TEXT_UNION.createError();
            }
            return text;
        });
    }

    private boolean hasGroupKeys() {
        return operand instanceof QueryBlock block
                && block.grouping() != null
                && !block.grouping().keys().isEmpty();
    }

    /** Returns whether MySQL computes the items without a temporary table, which would round them. */
    private boolean streamsItems() {
        return operand instanceof QueryBlock block
                && !block.distinct()
                && block.windows().isEmpty();
    }
}
