package io.blipdb.testkit.simulation.model;

import com.google.common.collect.Maps;
import io.blipdb.replication.LockMode;
import io.blipdb.testkit.simulation.model.Row.Column;
import java.util.Map;
import java.util.SortedMap;

/** One statement of a simulated client. */
public sealed interface Statement {
    /** Returns one column of the rows from {@code fromId} (inclusive) to {@code toId} (exclusive). */
    record Read(int fromId, int toId, Column column, LockMode mode) implements Statement {}

    /** Changes one column under the row lock, or creates the row. Returns the old value. */
    record Update(int id, Column column) implements Statement {}

    record Insert(int id) implements Statement {}

    record Delete(int id) implements Statement {}

    /** A guarded delta, or an update under the row lock where SQL would use that. */
    record Sell(int id, long amount) implements Statement {}

    /** Undoes the statements from {@code statementIndex} on. */
    record RollbackTo(int statementIndex) implements Statement {}

    record DoNothing() implements Statement {}

    /** What a statement tells its client. */
    record Result(Map<Integer, Long> valuesById, boolean changedRow) {
        public static final Result NONE = ofChange(false);

        public static Result ofChange(boolean changedRow) {
            return new Result(Map.of(), changedRow);
        }
    }

    /** Returns whether this is a read without a lock, which only SERIALIZABLE certifies. */
    default boolean isPlainRead() {
        return this instanceof Read read && read.mode() == LockMode.PLAIN;
    }

    /** Executes this statement alone on {@code rows}. The caller carries out a rollback. */
    default Result applyTo(SortedMap<Integer, Row> rows) {
        return switch (this) {
            case Read(int fromId, int toId, Column column, LockMode _) ->
                new Result(
                        Map.copyOf(Maps.transformValues(rows.subMap(fromId, toId), row -> row.getValue(column))),
                        false);
            case Update(int id, Column column) -> {
                Row old = rows.getOrDefault(id, Row.INITIAL);
                rows.put(id, old.advanceValue(column));
                yield new Result(Map.of(id, old.getValue(column)), true);
            }
            case Insert(int id) -> Result.ofChange(rows.putIfAbsent(id, Row.INITIAL) == null);
            case Delete(int id) -> Result.ofChange(rows.remove(id) != null);
            case Sell(int id, long amount) -> {
                Row old = rows.get(id);
                Row changed = old == null ? null : old.addSales(amount);
                yield Result.ofChange(changed != null && rows.put(id, changed) != null);
            }
            case RollbackTo _, DoNothing _ -> Result.NONE;
        };
    }
}
