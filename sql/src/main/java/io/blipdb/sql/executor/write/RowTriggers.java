package io.blipdb.sql.executor.write;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.Trigger;
import io.blipdb.sql.executor.write.table.StoredRow;
import io.blipdb.sql.executor.write.table.TableWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriterPlanningContext;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.parser.tree.TriggerEvent;
import io.blipdb.sql.routine.CompiledProgram;
import io.blipdb.sql.routine.ProgramCaller;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The triggers that one statement can fire on one table. A foreign key's cascade fires none, as in MySQL. */
public final class RowTriggers {
    private static final RowTriggers NONE = new RowTriggers(Map.of(), List.of());

    /** {@code columnPositions} is by slot, and -1 for a declared variable. */
    private record BoundTrigger(CompiledProgram program, int[] columnPositions) {}

    private final Map<TriggerEvent, List<BoundTrigger>> triggersByEvent;
    private final List<Column> columns;

    private RowTriggers(Map<TriggerEvent, List<BoundTrigger>> triggersByEvent, List<Column> columns) {
        this.columns = columns;
        this.triggersByEvent = triggersByEvent;
    }

    /** Each of {@code operations} is INSERT, UPDATE or DELETE. */
    public static RowTriggers planTriggers(Table table, List<String> operations, WriterPlanningContext context) {
        Map<TriggerEvent, List<BoundTrigger>> triggersByEvent = new EnumMap<>(TriggerEvent.class);
        for (Trigger trigger : table.getDefinition().triggers()) {
            if (operations.contains(trigger.event().getOperation())) {
                CompiledProgram program = CompiledProgram.ofTrigger(trigger, table);
                context.recordProgramUse(program);
                int[] positions = program.getBody().variables().stream()
                        .mapToInt(variable -> variable.role() == ProgramVariable.Role.OLD
                                        || variable.role() == ProgramVariable.Role.NEW
                                ? CompiledProgram.getColumnPosition(variable, table)
                                : -1)
                        .toArray();
                triggersByEvent
                        .computeIfAbsent(trigger.event(), _ -> new ArrayList<>())
                        .add(new BoundTrigger(program, positions));
            }
        }
        return triggersByEvent.isEmpty() ? NONE : new RowTriggers(triggersByEvent, table.getColumns());
    }

    public boolean isEmpty() {
        return triggersByEvent.isEmpty();
    }

    /** Returns whether a BEFORE UPDATE trigger names a column of {@code index} in NEW, which MySQL takes for an assignment. */
    public boolean mayAssignKey(Index index) {
        return triggersByEvent.getOrDefault(TriggerEvent.BEFORE_UPDATE, List.of()).stream()
                .anyMatch(trigger -> IntStream.range(0, trigger.columnPositions().length)
                        .anyMatch(slot -> trigger.program().isAssignable(slot)
                                && index.getColumnPositions().contains(trigger.columnPositions()[slot])));
    }

    public boolean hasTrigger(TriggerEvent event) {
        return triggersByEvent.containsKey(event);
    }

    /** Fires the triggers of {@code event} in their order. BEFORE triggers change {@code newRow}, and may leave NULL in any column.
     *
     * @return the name of a NOT NULL column that has a NULL which they have assigned, if there is one
     */
    @CanIgnoreReturnValue
    @Nullable
    String fireTriggers(
            TriggerEvent event,
            @Nullable Object @Nullable [] oldRow,
            @Nullable Object @Nullable [] newRow,
            WriteContext context) {
        if (isEmpty()) {
            return null;
        }
        BitSet nullAssignedPositions = new BitSet();
        for (BoundTrigger trigger : triggersByEvent.getOrDefault(event, List.of())) {
            List<ProgramVariable> variables = trigger.program().getBody().variables();
            int[] positions = trigger.columnPositions();
            @Nullable Object[] values = new Object[positions.length];
            for (int slot = 0; slot < positions.length; slot++) {
                if (positions[slot] >= 0) {
                    values[slot] = requireNonNull(
                            variables.get(slot).role() == ProgramVariable.Role.NEW ? newRow : oldRow)[positions[slot]];
                }
            }
            ProgramCaller.of(context.getStatement())
                    .fireTrigger(trigger.program(), values)
                    .forEach(slot -> nullAssignedPositions.set(positions[slot]));
            for (int slot = 0; slot < positions.length && event.isBefore(); slot++) {
                if (variables.get(slot).role() == ProgramVariable.Role.NEW) {
                    requireNonNull(newRow)[positions[slot]] = values[slot];
                }
            }
        }
        if (newRow != null && event.isBefore()) {
            context.chargeRow(newRow);
        }
        for (int position = nullAssignedPositions.nextSetBit(0);
                position >= 0;
                position = nullAssignedPositions.nextSetBit(position + 1)) {
            Column column = columns.get(position);
            if (requireNonNull(newRow)[position] == null
                    && !column.nullable()
                    && !column.isGenerated()
                    && !(column.isAutoIncrement() && oldRow == null)) {
                return column.name();
            }
        }
        return null;
    }

    /** Deletes {@code row} between its triggers. Returns false if IGNORE has skipped it. */
    boolean deleteRow(TableWriter writer, StoredRow row, WriteContext context) {
        fireTriggers(TriggerEvent.BEFORE_DELETE, row.values(), null, context);
        // A cascade from a write of a stored program may have changed or deleted the row since it was read.
        StoredRow current = context.getStatement().hasRunPrograms() ? writer.lockRow(row.key(), context) : row;
        if (current != null
                && !context.tryWrite(() -> context.writeAtomically(() -> writer.deleteRow(current, context)))) {
            return false;
        }
        fireTriggers(TriggerEvent.AFTER_DELETE, row.values(), null, context);
        return true;
    }
}
