package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.expression.RowValue;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the columns of a join whose values follow from others, through unique keys and equality conditions. */
public final class FunctionalDependencies {
    private FunctionalDependencies() {}

    /** Extends {@code known} to its closure. */
    public static void addDeterminedColumns(JoinGroup joins, Set<TableColumn> known) {
        Map<Integer, TableColumn> columnsBySlot = new HashMap<>();
        for (SourceTable table : joins.getAllTables()) {
            List<RelationColumn> columns = table.getRelation().getColumns();
            for (int position = 0; position < columns.size(); position++) {
                columnsBySlot.put(columns.get(position).slot(), new TableColumn(table, position));
            }
        }
        int previousSize = -1;
        while (known.size() > previousSize) {
            previousSize = known.size();
            joins.getAllTables().forEach(table -> applyKeys(table, joins.conjuncts(), known));
            for (Conjunct conjunct : joins.getAllConjuncts()) {
                conjunct.getSymmetricEqualities().forEach(equality -> applyEquality(equality, columnsBySlot, known));
            }
        }
    }

    private static void applyKeys(SourceTable table, List<Conjunct> conditions, Set<TableColumn> known) {
        BitSet positions = new BitSet();
        known.stream()
                .filter(column -> column.table().equals(table))
                .forEach(column -> positions.set(column.position()));
        if (table.getRelation() instanceof StoredRelation stored) {
            stored.addDeterminedColumns(
                    positions,
                    slot -> conditions.stream().anyMatch(condition -> rejectsNull(condition.restriction(), slot)));
        } else {
            table.getRelation().addDeterminedColumns(positions);
        }
        positions.stream().forEach(position -> known.add(new TableColumn(table, position)));
    }

    private static void applyEquality(
            Conjunct.Equality equality, Map<Integer, TableColumn> columnsBySlot, Set<TableColumn> known) {
        boolean isRightKnown = Dependencies.isSubset(equality.right().dependencies(), Dependencies.OUTER)
                || (equality.right().expression() instanceof RowValue value
                        && known.contains(columnsBySlot.get(value.index())));
        if (isRightKnown
                && equality.left().expression() instanceof RowValue value
                && columnsBySlot.containsKey(value.index())) {
            known.add(columnsBySlot.get(value.index()));
        }
    }

    private static boolean rejectsNull(Restriction restriction, int slot) {
        return restriction.alternatives().stream()
                .allMatch(predicates ->
                        predicates.stream().anyMatch(predicate -> predicate.slot() == slot && predicate.rejectsNull()));
    }
}
