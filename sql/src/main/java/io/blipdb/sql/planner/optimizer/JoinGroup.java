package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Lists;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.ImpliedCondition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Tables that are inner-joined in any order, the groups that are left-joined to them, and the conditions on both. */
public record JoinGroup(List<SourceTable> tables, List<JoinGroup> outerJoins, List<Conjunct> conjuncts) {
    public JoinGroup() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    /** Inner-joins {@code other} to this group. */
    public void addAll(JoinGroup other) {
        tables.addAll(other.tables);
        outerJoins.addAll(other.outerJoins);
        conjuncts.addAll(other.conjuncts);
    }

    /** Returns the tables of this group and of its nested groups. */
    public List<SourceTable> getAllTables() {
        List<SourceTable> all = new ArrayList<>(tables);
        outerJoins.forEach(group -> all.addAll(group.getAllTables()));
        return all;
    }

    List<Conjunct> getAllConjuncts() {
        List<Conjunct> all = new ArrayList<>(conjuncts);
        outerJoins.forEach(group -> all.addAll(group.getAllConjuncts()));
        return all;
    }

    boolean isLocking() {
        return getAllTables().stream()
                .anyMatch(table -> table.getRelation() instanceof StoredRelation stored
                        && stored.getAccess().isLocking());
    }

    public long getTableMask() {
        return getAllTables().stream().mapToLong(SourceTable::getMask).sum();
    }

    /** Returns what the conditions and tables of this group depend on, its own tables included. */
    long getDependencies() {
        return LongStream.concat(
                        getAllConjuncts().stream().mapToLong(Conjunct::dependencies),
                        getAllTables().stream().mapToLong(SourceTable::getPrecedingTables))
                .reduce(Dependencies.NONE, (left, right) -> left | right);
    }

    /** Returns the frame slots that make up a joined row. */
    BitSet getSlots() {
        BitSet slots = new BitSet();
        getAllTables().forEach(table -> table.getRelation().collectSlots(slots));
        return slots;
    }

    /** Evaluates an enclosing query's {@code condition} on {@code slots} before the last join, if that is possible.
     * Without a join it does so only if {@code guardsComputations}, which could fail on a row that the condition excludes. */
    void addEarlyCondition(Expression condition, BitSet slots, boolean guardsComputations) {
        for (SourceTable table : tables) {
            List<Integer> tableSlots = Lists.transform(table.getRelation().getColumns(), RelationColumn::slot);
            if (slots.stream().allMatch(tableSlots::contains)) {
                table.getRelation().offerCondition(condition, slots);
                if (guardsComputations || getTableMask() != table.getMask()) {
                    conjuncts.add(new Conjunct(
                            new ImpliedCondition(condition), table.getMask(), Restriction.NONE, null, false));
                }
            }
        }
    }

    /**
     * Offers each conjunct on a single table to that table. {@code slotsByConjunct} omits those that must not be
     * repeated.
     */
    public void offerConditions(Map<Conjunct, BitSet> slotsByConjunct) {
        for (Conjunct conjunct : conjuncts) {
            BitSet slots = slotsByConjunct.get(conjunct);
            for (SourceTable table : tables) {
                if (slots != null && conjunct.condition() != null && conjunct.dependencies() == table.getMask()) {
                    table.getRelation().offerCondition(conjunct.condition(), slots);
                }
            }
        }
        outerJoins.forEach(group -> group.offerConditions(slotsByConjunct));
    }

    /** Returns a copy in which an outer join is an inner join if a condition rejects its NULL-extended rows. */
    JoinGroup simplifyOuterJoins(List<Conjunct> additionalConjuncts) {
        JoinGroup simplified = new JoinGroup();
        simplified.addAll(this);
        simplified.conjuncts.addAll(additionalConjuncts);
        int index = 0;
        while (index < simplified.outerJoins.size()) {
            if (simplified.rejectsNullRow(simplified.outerJoins.get(index).getSlots())) {
                simplified.addAll(simplified.outerJoins.remove(index));
                index = 0;
            } else {
                index++;
            }
        }
        return simplified;
    }

    /** Returns whether a column's definition or a conjunct keeps {@code slot} from being NULL in a joined row. */
    boolean isNeverNull(int slot) {
        BitSet slots = new BitSet();
        slots.set(slot);
        return rejectsNullRow(slots)
                || tables.stream()
                        .filter(table -> table.getRelation() instanceof StoredRelation)
                        .flatMap(table -> table.getRelation().getValues().stream())
                        .anyMatch(value -> value.index() == slot && !value.nullable());
    }

    private boolean rejectsNullRow(BitSet slots) {
        return conjuncts.stream()
                .anyMatch(conjunct -> !conjunct.restriction()
                        .retainPredicates(predicate -> slots.get(predicate.slot()) && predicate.rejectsNull())
                        .isEmpty());
    }
}
