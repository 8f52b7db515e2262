package io.blipdb.sql.planner.optimizer;

import com.google.common.collect.Sets;
import io.blipdb.sql.binder.JsonText;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.scan.KeyCondition;
import io.blipdb.sql.executor.scan.ScanInputs;
import io.blipdb.sql.expression.Coercions;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.PlanningMemory;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.parser.tree.ExpressionNodes;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.QueryBody;
import io.blipdb.sql.parser.tree.SelectItem;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What all query blocks of one statement share while it is planned. */
public final class PlanningState {
    /** Views and common table expressions are expanded at each use, so nesting them grows a plan exponentially. */
    private static final int MAXIMUM_TABLE_COUNT = 10_000;

    private static final int MAXIMUM_BLOCK_COUNT = 20_000;

    private final PlanningContext context;
    private final Explanation explanation = new Explanation();
    private final Set<QueryBody> unroundedBlocks = Sets.newIdentityHashSet();
    private final Set<QueryBody> derivedTables = Sets.newIdentityHashSet();
    private final BitSet fixedOrderBlockIds = new BitSet();
    private final BitSet unroundedSlots = new BitSet();
    private final BitSet explicitCollationSlots = new BitSet();
    private final Map<Integer, JsonText> jsonTextsBySlot = new HashMap<>();
    private final BitSet aggregateOutputSlots = new BitSet();
    private final BitSet extremumOutputSlots = new BitSet();
    private final Map<Integer, Collation> indexedCollationsBySlot = new HashMap<>();
    private final BitSet groupFunctionOutputSlots = new BitSet();
    private final IdentityHashMap<KeyCondition, KeySubquery> subqueries = new IdentityHashMap<>();
    private final List<StoredRelation> storedRelations = new ArrayList<>();
    private @Nullable QueryBody clientBlock;
    private @Nullable ScanInputs scanInputs;
    private double largestJoinRowCount;
    private int frameSize;
    private int tableCount;
    private int blockCount;
    private boolean readsData;

    public PlanningState(PlanningContext context) {
        this.context = context;
    }

    public PlanningContext getContext() {
        return context;
    }

    public Explanation getExplanation() {
        return explanation;
    }

    void addSubquery(KeyCondition condition, KeySubquery subquery) {
        subqueries.put(condition, subquery);
    }

    /** Returns the subquery that supplies the values of {@code condition}, or null. */
    @Nullable
    KeySubquery findSubquery(KeyCondition condition) {
        return subqueries.get(condition);
    }

    /** Returns the first of {@code count} new, consecutive frame slots. */
    public int allocateSlots(int count) {
        PlanningMemory.countStep();
        frameSize += count;
        return frameSize - count;
    }

    public int allocateSlot() {
        return allocateSlots(1);
    }

    public RowValue allocateValue(SqlType type, boolean nullable) {
        return new RowValue(allocateSlot(), type, nullable);
    }

    public int getFrameSize() {
        return frameSize;
    }

    public int allocateBlockId() {
        if (blockCount == MAXIMUM_BLOCK_COUNT) {
            throw SqlException.unsupported("more than " + MAXIMUM_BLOCK_COUNT + " SELECTs in one statement");
        }
        return ++blockCount;
    }

    public int getBlockCount() {
        return blockCount;
    }

    /**
     * Makes the blocks that were bound after {@code precedingBlockCount} others read their rows in the same order in
     * each run, so that a correlated query breaks its ties alike for equal outer values.
     */
    public void requireFixedOrder(int precedingBlockCount) {
        fixedOrderBlockIds.set(precedingBlockCount + 1, blockCount + 1);
    }

    boolean requiresFixedOrder(Explanation.Block block) {
        return fixedOrderBlockIds.get(block.id());
    }

    /** Records a base table in the FROM clause of any block. */
    public void addStoredRelation(StoredRelation relation) {
        storedRelations.add(relation);
    }

    public List<StoredRelation> getStoredRelations() {
        return storedRelations;
    }

    public void countTable() {
        if (++tableCount > MAXIMUM_TABLE_COUNT) {
            throw new SqlException(ErrorCode.TOO_MANY_TABLES, Dependencies.MAXIMUM_TABLE_COUNT);
        }
    }

    /** Records that the statement needs a snapshot of the replicated data. */
    public void markDataRead() {
        readsData = true;
    }

    public ExecutableStatement.Kind getStatementKind() {
        return readsData ? ExecutableStatement.Kind.READ : ExecutableStatement.Kind.LOCAL;
    }

    /**
     * Lets the DECIMAL results of {@code query} keep the digits beyond their types, for a variable or an expression.
     */
    public void disableRounding(Query query) {
        if (query.body() instanceof QueryBody.Select select && !select.distinct()) {
            unroundedBlocks.add(select);
        }
    }

    public boolean roundsResultsOf(QueryBody block) {
        return !unroundedBlocks.contains(block);
    }

    /** Declares that {@code query} is used as a table, whose reader calls {@link Relation#markColumnRead}. */
    public void addDerivedTable(Query query) {
        derivedTables.add(query.body());
        disableRoundingIfMerged(query);
    }

    public boolean isDerivedTable(QueryBody block) {
        return derivedTables.contains(block);
    }

    /** Disables rounding for a derived table or view that MySQL merges into its parent instead of materializing it. */
    private void disableRoundingIfMerged(Query query) {
        if (query.limit() == null
                && query.body() instanceof QueryBody.Select select
                && !select.from().isEmpty()
                && select.groupBy().isEmpty()
                && select.having() == null
                && select.items().stream()
                        .noneMatch(item -> item instanceof SelectItem.SingleColumn column
                                && ExpressionNodes.containsMatch(column.expression(), ExpressionNodes::combinesRows))) {
            disableRounding(query);
        }
    }

    /** Declares that the select item in {@code slot} is the result of an aggregate or window function. */
    public void addAggregateOutput(int slot) {
        aggregateOutputSlots.set(slot);
    }

    /** Returns {@code column} as another query block reads it. Only its own block sees an aggregate's digits beyond its scale. */
    public Expression roundIfAggregate(RowValue column) {
        return aggregateOutputSlots.get(column.index()) ? Coercions.roundToScale(column) : column;
    }

    /** Returns the mutable set of the slots of the select items that are a call of MIN or MAX. */
    public BitSet getExtremumOutputSlots() {
        return extremumOutputSlots;
    }

    /** Returns the mutable set of the slots of the select items that are an aggregate call without a window. */
    public BitSet getGroupFunctionOutputSlots() {
        return groupFunctionOutputSlots;
    }

    /** Returns the mutable map from the slot of a select item to the collation of an indexed column with its expression. */
    public Map<Integer, Collation> getIndexedCollationsBySlot() {
        return indexedCollationsBySlot;
    }

    /** Returns the mutable set of the slots whose DECIMAL values can have digits beyond their types. */
    public BitSet getUnroundedSlots() {
        return unroundedSlots;
    }

    /** Returns the mutable set of the slots of select items whose collation comes from a COLLATE clause. */
    public BitSet getExplicitCollationSlots() {
        return explicitCollationSlots;
    }

    /** Classifies the {@code column} of a query. */
    public JsonText getJsonText(RowValue column) {
        return jsonTextsBySlot.getOrDefault(column.index(), JsonText.ofType(column.type()));
    }

    public void setJsonText(int slot, JsonText text) {
        if (text.isValidatedText()) {
            jsonTextsBySlot.put(slot, text);
        }
    }

    /** Declares that the rows of {@code block} go to the client. */
    public void setClientBlock(QueryBody block) {
        clientBlock = block;
    }

    @SuppressWarnings("ReferenceEquality") // An equal block can be a subquery of the client's.
    public boolean isClientBlock(QueryBody block) {
        return block == clientBlock;
    }

    /** Declares that the client's block is the only one with a table, and has {@code inputs}, unless that is null. */
    public void setScanInputs(@Nullable ScanInputs inputs) {
        scanInputs = inputs;
    }

    @Nullable
    ScanInputs findScanInputs() {
        return scanInputs;
    }

    /** Records the estimated number of rows that the join of one query block examines. */
    void recordJoin(double rowCount) {
        largestJoinRowCount = Math.max(largestJoinRowCount, rowCount);
    }

    public double getLargestJoinRowCount() {
        return largestJoinRowCount;
    }
}
