package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.blipdb.program.VariableNames;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AssignmentTarget;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.parser.tree.ProgramVariable;
import io.blipdb.sql.parser.tree.TriggerEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Allocates the slots of one stored program while it is parsed, and resolves the names that refer to them. */
final class ProgramVariables {
    private static final int MAX_VARIABLE_COUNT = 4096;

    private static final Set<DataType.Name> LIMIT_TYPES = Set.of(
            DataType.Name.TINYINT,
            DataType.Name.SMALLINT,
            DataType.Name.MEDIUMINT,
            DataType.Name.INT,
            DataType.Name.BIGINT,
            DataType.Name.BIT);

    private final @Nullable TriggerEvent event;
    private final List<ProgramVariable> variables = new ArrayList<>();
    private final Set<Integer> readSlots = new HashSet<>();
    private final Set<Integer> assignedSlots = new HashSet<>();
    private VariableNames visibleNames = _ -> null;

    /** {@code event} is null for a routine. */
    ProgramVariables(@Nullable TriggerEvent event) {
        this.event = event;
    }

    @Nullable
    TriggerEvent findEvent() {
        return event;
    }

    List<ProgramVariable> getVariables() {
        return List.copyOf(variables);
    }

    Set<Integer> getReadSlots() {
        return Set.copyOf(readSlots);
    }

    Set<Integer> getAssignedSlots() {
        return Set.copyOf(assignedSlots);
    }

    void setVisibleNames(VariableNames names) {
        visibleNames = names;
    }

    int allocateSlot(ProgramVariable variable) {
        if (variables.size() == MAX_VARIABLE_COUNT) {
            throw SqlException.unsupported("more than " + MAX_VARIABLE_COUNT + " variables in a stored program");
        }
        variables.add(variable);
        return variables.size() - 1;
    }

    @Nullable
    Integer findSlot(String name) {
        return visibleNames.findSlot(name);
    }

    /** As in MySQL, a variable hides a column with its name. */
    ExpressionNode resolveName(ExpressionNode.ColumnReference name) {
        Integer slot = name.database() != null
                ? null
                : name.table() == null ? findSlot(name.name()) : findRowSlot(name.table(), name.name());
        if (slot != null && name.table() != null) {
            readSlots.add(slot);
        }
        return slot == null ? name : new ExpressionNode.LocalVariable(slot);
    }

    /** Consumes a variable or a column of the NEW row on the left side of SET, or returns null before anything else. */
    @Nullable
    Integer acceptSetTarget(TokenCursor tokens) {
        if (!tokens.peek().isIdentifier()) {
            return null;
        }
        String name = tokens.peek().name();
        boolean isQualified = tokens.isAt(1, ".");
        Integer slot = isQualified
                ? findAssignedRowSlot(name, tokens.peek(2).name())
                : tokens.isAt(1, "=") || tokens.isAt(1, ":=") ? findSlot(name) : null;
        if (slot != null) {
            var _ = NameParser.parseColumnReference(tokens);
        }
        if (slot != null && isQualified) {
            assignedSlots.add(slot);
        }
        return slot;
    }

    ExpressionNode parseLimitVariable(TokenCursor tokens) {
        int slot = ((AssignmentTarget.Local) QueryClauseParser.parseTarget(tokens)).slot();
        if (!LIMIT_TYPES.contains(requireNonNull(variables.get(slot).type()).name())) {
            throw tokens.createError("a variable in LIMIT must have an integer type");
        }
        return new ExpressionNode.LocalVariable(slot);
    }

    private @Nullable Integer findAssignedRowSlot(String rowName, String columnName) {
        if (event != null && rowName.equalsIgnoreCase("OLD")) {
            throw new SqlException(ErrorCode.TRG_CANT_CHANGE_ROW, "OLD", "");
        }
        Integer slot = findRowSlot(rowName, columnName);
        if (slot != null && !requireNonNull(event).isBefore()) {
            throw new SqlException(ErrorCode.TRG_CANT_CHANGE_ROW, "NEW", "after ");
        }
        return slot;
    }

    private @Nullable Integer findRowSlot(String rowName, String columnName) {
        boolean isNew = rowName.equalsIgnoreCase("NEW");
        if (event == null || !(isNew || rowName.equalsIgnoreCase("OLD"))) {
            return null;
        }
        ProgramVariable.Role role = isNew ? ProgramVariable.Role.NEW : ProgramVariable.Role.OLD;
        if (event.getOperation().equals(isNew ? "DELETE" : "INSERT")) {
            throw new SqlException(ErrorCode.TRG_NO_SUCH_ROW_IN_TRG, role, "on " + event.getOperation());
        }
        int slot = Iterables.indexOf(
                variables,
                variable -> variable.role() == role && variable.name().equalsIgnoreCase(columnName));
        return slot >= 0 ? slot : allocateSlot(new ProgramVariable(columnName, role, null));
    }
}
