package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SqlParser;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.TableElement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only row of a sequence. As in MariaDB, a sequence is a table with the columns of {@link #TABLE_DEFINITION}, so it is
 * dumped, renamed and locked like any other. No values are cached, whatever {@code cacheSize} is.
 */
public record SequenceState(
        long nextValue,
        long minimum,
        long maximum,
        long start,
        long increment,
        long cacheSize,
        boolean cycles,
        long cycleCount) {
    public static final SchemaStatement.CreateTable TABLE_DEFINITION = (SchemaStatement.CreateTable)
            SqlParser.parsePrepared("""
            CREATE TABLE t (next_not_cached_value BIGINT NOT NULL, minimum_value BIGINT NOT NULL, maximum_value BIGINT NOT NULL,
                start_value BIGINT NOT NULL, increment BIGINT NOT NULL, cache_size BIGINT UNSIGNED NOT NULL,
                cycle_option TINYINT UNSIGNED NOT NULL, cycle_count BIGINT NOT NULL)""", ParserOptions.DEFAULT).statement();

    private static final List<String> COLUMN_NAMES = TABLE_DEFINITION.elements().stream()
            .map(element -> ((TableElement.ColumnDefinition) element).name())
            .toList();

    public static SequenceState of(SchemaStatement.CreateSequence statement, QualifiedName name) {
        boolean ascends = statement.increment() >= 0;
        long minimum = requireNonNullElse(statement.minimum(), ascends ? 1 : Long.MIN_VALUE + 1);
        long maximum = requireNonNullElse(statement.maximum(), ascends ? Long.MAX_VALUE - 1 : -1);
        long start = requireNonNullElse(statement.start(), ascends ? minimum : maximum);
        if (minimum >= maximum
                || maximum == Long.MAX_VALUE
                || start < minimum
                || start > maximum
                || statement.cacheSize() < 0) {
            throw new SqlException(ErrorCode.SEQUENCE_INVALID_DATA, name);
        }
        return new SequenceState(
                start, minimum, maximum, start, statement.increment(), statement.cacheSize(), statement.cycles(), 0);
    }

    /** {@code row} is one of a table for which {@link #isSequence} holds. */
    public static SequenceState ofRow(@Nullable Object[] row) {
        long[] values = new long[COLUMN_NAMES.size()];
        for (int position = 0; position < values.length; position++) {
            values[position] = (Long) requireNonNull(row[position]);
        }
        return new SequenceState(
                values[0], values[1], values[2], values[3], values[4], values[5], values[6] != 0, values[7]);
    }

    public static boolean isSequence(Table table) {
        return Lists.transform(table.getDeclaredColumns(), Column::name).equals(COLUMN_NAMES)
                && table.getDeclaredColumns().stream()
                        .allMatch(column -> column.type().isInteger() && !column.nullable())
                && table.getDeclaredIndexes().isEmpty()
                && table.getPendingChange() == null;
    }

    public void writeRow(Table table, Object rowId, Transaction transaction) {
        @Nullable
        Object[] row = {nextValue, minimum, maximum, start, increment, cacheSize, cycles ? 1L : 0L, cycleCount, rowId};
        transaction.put(
                table.getLayout().encodePrimaryKey(row), table.getLayout().encodeRow(row), ColumnMask.ALL);
    }

    /** Returns the state whose {@link #nextValue} is within the bounds, after a new cycle if necessary. */
    public SequenceState wrapAround(QualifiedName name) {
        if (nextValue >= minimum && nextValue <= maximum) {
            return this;
        }
        if (!cycles) {
            throw new SqlException(ErrorCode.SEQUENCE_RUN_OUT, name);
        }
        return withPosition(increment >= 0 ? minimum : maximum, cycleCount + 1);
    }

    /** Returns the value after {@code value}. MariaDB's increment 0 interleaves the nodes, which is unnecessary here. */
    public long getSuccessor(long value) {
        return LongMath.saturatedAdd(value, increment == 0 ? 1 : increment);
    }

    /** Returns whether {@code other} has handed out fewer values than this state. */
    public boolean isAfter(SequenceState other) {
        return cycleCount != other.cycleCount
                ? cycleCount > other.cycleCount
                : increment >= 0 ? nextValue > other.nextValue : nextValue < other.nextValue;
    }

    /** Returns whether {@code other} differs at most in its position. */
    public boolean hasOptionsOf(SequenceState other) {
        return equals(other.withPosition(nextValue, cycleCount));
    }

    public SequenceState withPosition(long newNextValue, long newCycleCount) {
        return new SequenceState(newNextValue, minimum, maximum, start, increment, cacheSize, cycles, newCycleCount);
    }
}
