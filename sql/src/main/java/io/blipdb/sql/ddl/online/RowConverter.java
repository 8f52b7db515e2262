package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.binder.table.ReplicatedValues;
import io.blipdb.sql.binder.table.SessionDependencies;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.AutoIncrementCounter;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.HiddenRowId;
import io.blipdb.sql.catalog.IndexPart;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.SchemaChange;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.ddl.table.ColumnChanges;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.write.constraint.ParentCheck;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.JsonValue;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.ColumnAssigner;
import io.blipdb.sql.type.convert.Conversions;
import io.blipdb.sql.type.convert.EqualConversions;
import io.blipdb.sql.type.convert.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a row of a table to a row of its pending definition. Columns correspond by slot. Immutable. */
public final class RowConverter {
    public static final String KEEP_ZERO_MODE = "NO_AUTO_VALUE_ON_ZERO";

    private final Table source;
    private final Table target;
    private final List<ResolvedForeignKey> keptKeys;
    private final EvaluationContext context;
    private final List<ColumnMapping> mappings;
    private final int newAutoIncrementPosition;

    /** {@code sourcePosition} is -1 for an added column; {@code expression} is null if the value is not computed. */
    private record ColumnMapping(
            Column column,
            int position,
            int sourcePosition,
            @Nullable Expression expression,
            @Nullable Object missingValue) {}

    public RowConverter(Table source, Table target, EvaluationContext context) {
        this(source, target, List.of(), context);
    }

    /** {@code keptKeys} are foreign keys of or to {@code source} whose values a migration or repair must not change. */
    RowConverter(Table source, Table target, List<ResolvedForeignKey> keptKeys, EvaluationContext context) {
        this.keptKeys = keptKeys;
        this.source = source;
        this.target = target;
        this.context = context;
        ColumnChanges changes = new ColumnChanges(source, target.getColumns());
        this.mappings = sortByDependency(IntStream.range(0, target.getColumns().size())
                .mapToObj(position -> createMapping(position, changes))
                .toList());
        int position = target.findAutoIncrementPosition();
        boolean existed = position >= 0
                && source.findAutoIncrementPosition() >= 0
                && findSourcePosition(position) == source.findAutoIncrementPosition();
        this.newAutoIncrementPosition = existed ? -1 : position;
    }

    /** Returns whether the rows move to a new keyspace. Otherwise their stored values stay valid as they are. */
    boolean isRebuild() {
        return source.getPrimaryIndex().keyspaceId() != target.getPrimaryIndex().keyspaceId();
    }

    private boolean isMigration() {
        SchemaChange change = source.getPendingChange();
        return change != null && change.isMigration();
    }

    /** A migration replaces only virtual values of an earlier release. Stored ones need ALTER TABLE ... FORCE. */
    private boolean repairsValues(Column column) {
        SchemaChange change = source.getPendingChange();
        return change != null
                && column.isGenerated()
                && (change.generatedValues() == SchemaChange.GeneratedValues.REPAIR
                        || (change.verifiesRules() && column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL))
                && !SessionDependencies.dependsOnSession(column, target);
    }

    private boolean recomputesStoredColumns() {
        SchemaChange change = source.getPendingChange();
        return change != null && Boolean.TRUE.equals(change.recomputesStoredColumns());
    }

    /** Returns whether a replica will repeat the change from its statement. */
    private boolean isLogged() {
        SchemaChange change = source.getPendingChange();
        return change != null && change.loggedStatement() != null;
    }

    /** Returns whether the target has a new AUTO_INCREMENT column, whose values come from the pending change. */
    public boolean numbersRows() {
        return newAutoIncrementPosition >= 0;
    }

    /**
     * Returns the target row.
     *
     * @param previousRow the target row of the previous version of {@code sourceRow}, whose added columns are kept
     */
    public @Nullable Object[] convertRow(
            Transaction transaction, @Nullable Object[] sourceRow, @Nullable Object @Nullable [] previousRow) {
        @Nullable Object[] row = new Object[mappings.size()];
        long computedBytes = 0;
        for (ColumnMapping mapping : mappings) {
            int position = mapping.position();
            boolean assignedOnce = mapping.sourcePosition() < 0 && mapping.expression() == null;
            row[position] =
                    assignedOnce && previousRow != null ? previousRow[position] : computeValue(mapping, sourceRow, row);
            long sizeBytes = mapping.expression() == null ? 0 : Values.estimateLargeSizeBytes(row[position]);
            if (sizeBytes > 0) {
                // One large value can fill many generated columns, and the encoded row has a copy for each.
                computedBytes += sizeBytes;
                context.reserveValueMemory(this, computedBytes);
            }
            // The counter is past the number of a copied row, and its lock would serialize all writers of the table.
            if (position == newAutoIncrementPosition
                    && (previousRow == null || !Objects.equals(row[position], previousRow[position]))) {
                row[position] = assignAutoIncrement(transaction, mapping.column(), (Long) row[position]);
            }
        }
        for (IndexPart part : target.getPrimaryIndex().parts()) {
            if (row[part.columnPosition()] == null) {
                throw NullValues.createError(source, target, target.getColumns().get(part.columnPosition()));
            }
        }
        for (ResolvedForeignKey key : keptKeys) {
            if (changesKey(key.child(), sourceRow, row) || changesKey(key.parent(), sourceRow, row)) {
                throw new SqlException(ErrorCode.ROW_IS_REFERENCED_2, key.formatForError());
            }
        }
        return row;
    }

    private boolean changesKey(
            ResolvedForeignKey.@Nullable Side side, @Nullable Object[] sourceRow, @Nullable Object[] row) {
        return side != null
                && side.table().getQualifiedName().equals(source.getQualifiedName())
                && !Arrays.deepEquals(ParentCheck.extractKey(side, sourceRow), ParentCheck.extractKey(side, row));
    }

    private @Nullable Object computeValue(ColumnMapping mapping, @Nullable Object[] sourceRow, @Nullable Object[] row) {
        Column column = mapping.column();
        Expression expression = mapping.expression();
        if (expression != null) {
            Object computed = expression.evaluate(row, context);
            if (computed != null && isLogged()) {
                checkComputedValue(column, computed, expression.type());
            }
            return assignValue(column, computed, expression.type());
        }
        if (mapping.sourcePosition() < 0) {
            return column.isRowId() ? HiddenRowId.generate() : mapping.missingValue();
        }
        SqlType sourceType = source.getColumns().get(mapping.sourcePosition()).type();
        Object value = sourceRow[mapping.sourcePosition()];
        return !isRebuild() || isMigration() || sourceType.equals(column.type())
                ? value
                : convertValue(column, value, sourceType);
    }

    /** {@link ReplicatedValues} has judged the conversions whose outcome does not depend on the value. */
    private void checkComputedValue(Column column, Object value, SqlType type) {
        Predicate<Object> equalValues = EqualConversions.findEqualValues(type, column.type());
        if (column.source().kind() != ValueSource.Kind.GENERATED_VIRTUAL
                && !column.isHidden()
                && !equalValues.equals(EqualConversions.NO_VALUES)
                && !equalValues.test(value)) {
            throw ReplicatedValues.createConversionError(source, column.name(), type, column.type());
        }
    }

    /** Assigns a value to its column's new type, with the few rules and errors that differ from those of INSERT. */
    private @Nullable Object convertValue(Column column, @Nullable Object value, SqlType sourceType) {
        SqlType type = column.type();
        if (value != null
                && isLogged()
                && !EqualConversions.findEqualValues(sourceType, type).test(value)) {
            throw ReplicatedValues.createConversionError(source, column.name(), sourceType, type);
        }
        if (value instanceof JsonValue && parsesJsonText(type)) {
            return assignValue(
                    column, TextFormat.formatValue(sourceType, value, context.getTimeZone()), SqlType.LONGTEXT);
        }
        if (value != null && type.kind() == TypeKind.YEAR && sourceType.hasDate()) {
            throw new SqlException(ErrorCode.WARN_DATA_OUT_OF_RANGE, column.name(), 1);
        }
        if (value instanceof Number number) {
            if ((type.kind() == TypeKind.YEAR || type.kind() == TypeKind.BIT) && value instanceof Double fraction) {
                return assignValue(column, Math.rint(fraction), SqlType.DOUBLE);
            }

            if (type.kind() == TypeKind.ENUM && sourceType.kind() == TypeKind.BIT && number.longValue() == 0) {
                throw new SqlException(ErrorCode.WARN_DATA_TRUNCATED, column.name(), 1);
            }
            if ((type.isString() && !type.isLargeObject())
                    || type.kind() == TypeKind.JSON
                    || (type.hasDate() && number.doubleValue() == 0)) {
                return assignValue(column, Conversions.toUnquotedText(value, sourceType, context), SqlType.TEXT);
            }
        }
        boolean takesNumber = type.kind() == TypeKind.BIT
                ? !sourceType.isNumeric()
                : type.kind() == TypeKind.YEAR && sourceType.kind() == TypeKind.TIME;
        if (takesNumber && value != null) {
            return assignValue(
                    column,
                    Conversions.convert(value, sourceType, SqlType.BIGINT_UNSIGNED, context),
                    SqlType.BIGINT_UNSIGNED);
        }
        boolean isShortened = type.kind() == TypeKind.VARCHAR
                && sourceType.withLength(type.length()).equals(type);
        if (value == null
                ? !column.nullable() && !column.isAutoIncrement()
                : isShortened && Values.countCharacters((String) value) > type.length()) {
            throw new SqlException(ErrorCode.WARN_DATA_TRUNCATED, column.name(), 1);
        }
        return assignValue(column, value, sourceType);
    }

    private static boolean parsesJsonText(SqlType type) {
        return type.isInteger() || type.kind() == TypeKind.YEAR || type.family() == TypeFamily.DOUBLE;
    }

    /**
     * A temporary counter changes in the row's own transaction, so a rebuild numbers the rows without gaps. Locking the
     * table's own counter instead could deadlock, undetected, with a reservation of values after the publication.
     */
    private @Nullable Object assignAutoIncrement(Transaction transaction, Column column, @Nullable Long value) {
        byte[] counterKey = getCounterKey(requireNonNull(source.getPendingChange()));
        byte[] stored = transaction.get(counterKey, ColumnMask.ALL, LockMode.EXCLUSIVE);
        long nextValue = stored == null
                ? AutoIncrementCounter.readNextValue(transaction, target, LockMode.PLAIN)
                : Longs.fromByteArray(stored);
        Object assigned = value == null || (value == 0 && !context.hasSqlMode(KEEP_ZERO_MODE))
                ? assignValue(column, nextValue, SqlType.BIGINT_UNSIGNED)
                : value;
        if (isLogged() && !Objects.equals(assigned, value)) {
            throw ReplicatedValues.createError(source, column.name(), "replacing NULL or 0 with AUTO_INCREMENT values");
        }
        long advanced = AutoIncrementCounter.advancePast(nextValue, (Long) requireNonNull(assigned), column.type());
        transaction.put(counterKey, Longs.toByteArray(advanced), ColumnMask.ALL);
        return assigned;
    }

    /** Returns the key of the temporary counter, which precedes all other keys of the change's temporary keyspace. */
    static byte[] getCounterKey(SchemaChange change) {
        return Keys.getKeyspaceStart(change.id());
    }

    private @Nullable Object assignValue(Column column, @Nullable Object value, SqlType type) {
        return new ColumnAssigner(column.name(), column.type()).assign(value, type, 1, context);
    }

    private ColumnMapping createMapping(int position, ColumnChanges changes) {
        Column column = target.getColumns().get(position);
        int sourcePosition = findSourcePosition(position);
        String text = column.source().expression();
        // Queries may compute a virtual column instead of reading it, so a new column must not use its stored value.
        boolean isVirtual = column.source().kind() == ValueSource.Kind.GENERATED_VIRTUAL && !column.isHidden();
        boolean computed = isRebuild()
                && (repairsValues(column)
                        || (!isMigration()
                                && (isVirtual
                                        || (column.isGenerated() && recomputesStoredColumns())
                                        || ((column.isGenerated() || sourcePosition < 0)
                                                && changes.needsNewValues(column)))));
        Expression expression = text != null && computed ? TableExpressions.bindOrDeferError(column, target) : null;
        return new ColumnMapping(column, position, sourcePosition, expression, changes.getMissingValue(column));
    }

    /** Returns {@code mappingsByPosition} in an order in which each computed column follows its operands. */
    private List<ColumnMapping> sortByDependency(List<ColumnMapping> mappingsByPosition) {
        List<ColumnMapping> sorted = new ArrayList<>();
        BitSet visitedPositions = new BitSet();
        mappingsByPosition.forEach(mapping -> addAfterOperands(mapping, mappingsByPosition, visitedPositions, sorted));
        return List.copyOf(sorted);
    }

    private void addAfterOperands(
            ColumnMapping mapping,
            List<ColumnMapping> mappingsByPosition,
            BitSet visitedPositions,
            List<ColumnMapping> sorted) {
        if (visitedPositions.get(mapping.position())) {
            return;
        }
        visitedPositions.set(mapping.position());
        String text = mapping.column().source().expression();
        if (mapping.expression() != null && text != null) {
            for (String name : TableExpressions.findColumnNames(text)) {
                addAfterOperands(
                        mappingsByPosition.get(target.findColumnPosition(name)),
                        mappingsByPosition,
                        visitedPositions,
                        sorted);
            }
        }
        sorted.add(mapping);
    }

    private int findSourcePosition(int targetPosition) {
        int slot = target.getColumns().get(targetPosition).slot();
        return Iterables.indexOf(source.getColumns(), column -> column.slot() == slot);
    }
}
