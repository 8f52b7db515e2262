package io.blipdb.sql.planner.optimizer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

    private boolean rejectsNullRow(BitSet slots) {
        return conjuncts.stream()
                .anyMatch(conjunct -> !conjunct.restriction()
                        .retainPredicates(predicate -> slots.get(predicate.slot()) && predicate.rejectsNull())
                        .isEmpty());
    }
}
