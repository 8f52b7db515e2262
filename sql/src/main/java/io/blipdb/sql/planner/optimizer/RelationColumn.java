package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.expression.RowValue;

/** A column of a {@link Relation} and the frame slot that holds its value. */
public record RelationColumn(ResultColumn description, int slot) {
    /** Describes a computed column. */
    public RelationColumn(String name, RowValue value) {
        this(new ResultColumn(name, value.type(), value.nullable(), null), value.index());
    }

    public RowValue toValue() {
        return new RowValue(slot, description.type(), description.nullable());
    }
}
