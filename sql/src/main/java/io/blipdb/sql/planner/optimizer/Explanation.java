package io.blipdb.sql.planner.optimizer;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.executor.MeasuredRows;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the rows of EXPLAIN, one per table in join order, while the chosen plan is built. */
public final class Explanation {
    static final String CONSTANT_LOOKUP = "const";

    private static final SqlType TEXT = SqlType.ofVarchar(255);

    /** MySQL's traditional EXPLAIN columns. */
    public static final List<ResultColumn> COLUMNS = List.of(
            new ResultColumn("id", SqlType.BIGINT_UNSIGNED),
            new ResultColumn("select_type", TEXT),
            new ResultColumn("table", TEXT),
            new ResultColumn("partitions", TEXT),
            new ResultColumn("type", TEXT),
            new ResultColumn("possible_keys", TEXT),
            new ResultColumn("key", TEXT),
            new ResultColumn("key_len", TEXT),
            new ResultColumn("ref", TEXT),
            new ResultColumn("rows", SqlType.BIGINT_UNSIGNED),
            new ResultColumn("filtered", SqlType.DOUBLE),
            new ResultColumn("Extra", TEXT));

    /** The role of a query block. */
    public enum SelectType {
        PRIMARY,
        SUBQUERY,
        DERIVED,
        UNION
    }

    /** Identifies a query block. */
    public record Block(int id, SelectType selectType) {}

    private record Access(String type, @Nullable String indexNames, double rowCount) {}

    private record Step(SourceTable table, double rowCount, boolean isDependent) {}

    private final Map<SourceTable, Step> steps = new LinkedHashMap<>();
    private final IdentityHashMap<Relation, Access> accesses = new IdentityHashMap<>();
    private final IdentityHashMap<Relation, Set<String>> relationNotes = new IdentityHashMap<>();
    private final Map<Block, Set<String>> blockNotes = new HashMap<>();

    private final Set<RequiredPrivilege> viewPrivileges = new HashSet<>();
    private int alternativeDepth;

    /** The frame slot of each table's measurements, for EXPLAIN ANALYZE alone. */
    private @Nullable Map<SourceTable, Integer> measurementSlots;

    /** Makes the plans that are built from now on measure each table. */
    public void enableMeasurement() {
        measurementSlots = new HashMap<>();
    }

    /** Returns {@code source}, measured if that is enabled. All alternatives for {@code table} share the totals. */
    RowSource measureStep(SourceTable table, RowSource source, IntSupplier slotAllocator) {
        return measurementSlots == null
                ? source
                : new MeasuredRows(source, measurementSlots.computeIfAbsent(table, _ -> slotAllocator.getAsInt()));
    }

    /** Returns the slot of the measurements for each row of {@link #createRows} that has a table. */
    public List<Integer> listMeasurementSlots() {
        return streamSteps()
                .map(step -> requireNonNull(requireNonNull(measurementSlots).get(step.table)))
                .toList();
    }

    /** Records a privilege that the reader needs because the rows reveal the definition of a view. */
    public void requireViewPrivilege(Privilege privilege, QualifiedName object) {
        viewPrivileges.add(RequiredPrivilege.ofTable(privilege, object.database(), object.name()));
    }

    public List<RequiredPrivilege> getViewPrivileges() {
        return List.copyOf(viewPrivileges);
    }

    /** Builds a plan that an execution may choose instead of the explained one, without adding its notes. */
    RowSource buildUnexplained(Plan alternative) {
        alternativeDepth++;
        RowSource source = alternative.buildSource();
        alternativeDepth--;
        return source;
    }

    /** Adds the next table of a join; {@code isDependent} if it is looked up with values from other rows. */
    void addStep(SourceTable table, double rowCount, boolean isDependent) {
        steps.putIfAbsent(table, new Step(table, rowCount, isDependent));
    }

    void addAccess(Relation relation, String type, @Nullable String indexNames, double rowCount) {
        accesses.putIfAbsent(relation, new Access(type, indexNames, rowCount));
    }

    void addNote(Relation relation, String note) {
        if (alternativeDepth == 0) {
            relationNotes.computeIfAbsent(relation, _ -> new LinkedHashSet<>()).add(note);
        }
    }

    /** Adds a note to the first table of {@code block}. */
    void addNote(Block block, String note) {
        if (alternativeDepth == 0) {
            blockNotes.computeIfAbsent(block, _ -> new LinkedHashSet<>()).add(note);
        }
    }

    public List<@Nullable Object[]> createRows() {
        List<@Nullable Object[]> rows = new ArrayList<>();
        boolean isSimple =
                steps.keySet().stream().allMatch(table -> table.getBlock().selectType() == SelectType.PRIMARY);
        Set<Block> startedBlocks = new HashSet<>();
        streamSteps()
                .forEachOrdered(step -> rows.add(createRow(step, isSimple, startedBlocks.add(step.table.getBlock()))));
        if (rows.isEmpty()) {
            rows.add(new @Nullable Object[] {
                1L, "SIMPLE", null, null, null, null, null, null, null, null, null, "No tables used"
            });
        }
        return rows;
    }

    private Stream<Step> streamSteps() {
        return steps.values().stream()
                .sorted(Comparator.comparingInt(step -> step.table.getBlock().id()));
    }

    private @Nullable Object[] createRow(Step step, boolean isSimple, boolean isFirstOfBlock) {
        Block block = step.table.getBlock();
        Access access = accesses.getOrDefault(step.table.getRelation(), new Access("ALL", null, step.rowCount));
        List<String> notes = new ArrayList<>(relationNotes.getOrDefault(step.table.getRelation(), Set.of()));
        if (isFirstOfBlock) {
            notes.addAll(blockNotes.getOrDefault(block, Set.of()));
        }
        return new @Nullable Object[] {
            (long) block.id,
            isSimple ? "SIMPLE" : block.selectType.name(),
            step.table.getAlias(),
            null,
            step.isDependent && access.type.equals(CONSTANT_LOOKUP) ? "eq_ref" : access.type,
            access.indexNames,
            access.indexNames,
            null,
            null,
            Math.round(Math.max(1, access.rowCount)),
            null,
            notes.isEmpty() ? null : String.join("; ", notes)
        };
    }
}
