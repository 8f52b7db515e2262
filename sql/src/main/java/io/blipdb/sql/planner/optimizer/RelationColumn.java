package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.expression.Coercibility;
import io.blipdb.sql.expression.RowValue;

/** A column of a {@link Relation} and the frame slot that holds its value. */
public record RelationColumn(ResultColumn description, int slot, Coercibility coercibility) {
    /** A column of a nested query keeps only NONE, or a coercibility that yields to that of a table's column. */
    public RelationColumn {
        coercibility = coercibility.yieldsToColumn() || coercibility == Coercibility.NONE
                ? coercibility
                : Coercibility.IMPLICIT;
    }

    public RelationColumn(ResultColumn description, int slot) {
        this(description, slot, Coercibility.IMPLICIT);
    }

    /** Describes a computed column. */
    public RelationColumn(String name, RowValue value) {
        this(new ResultColumn(name, value.type(), value.nullable(), null), value.index(), value.coercibility());
    }

    /** Returns whether equal values are identical, so that no condition can distinguish the rows of one group. */
    boolean hasExactEquality() {
        return switch (description.type().family()) {
            case INTEGER, DATE, TIME, DATETIME -> true;
            default -> false;
        };
    }

    public RowValue toValue() {
        return new RowValue(slot, description.type(), description.nullable(), coercibility, null);
    }

    /** Describes a nullable computed column in {@code newSlot} that has the type and coercibility of this one. */
    public RelationColumn copyAsNullable(int newSlot) {
        return new RelationColumn(new ResultColumn(description.name(), description.type()), newSlot, coercibility);
    }
}
