package io.blipdb.sql.executor.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowWork;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sorts rows stably. When memory is scarce it writes sorted runs to disk, and merges them in one pass. */
public final class ExternalSorter implements AutoCloseable {
    private record Run(int index, PeekingIterator<@Nullable Object[]> rows) {}

    private final RowOrder order;
    private final StatementContext context;
    private final MemoryReservation memory;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();
    private @Nullable SpillFile file;
    private long mergeMemoryBytes;

    public ExternalSorter(RowOrder order, StatementContext context) {
        this.order = order;
        this.context = context;
        memory = new MemoryReservation(context);
    }

    /** Creates a sorter of rows whose element at {@code index} is their key, of type {@code keyType}. */
    public static ExternalSorter ofKey(int index, SqlType keyType, StatementContext context) {
        return new ExternalSorter(
                new RowOrder(List.of(new SortKey(new RowValue(index, keyType, false), false)), index), context);
    }

    public void addRow(@Nullable Object[] row) {
        memory.reserveRow(row);
        rows.add(row);
        if (memory.shouldSpill(Fallback.SORT_SPILL)) {
            writeRun();
        }
    }

    public int getBufferedRowCount() {
        return rows.size();
    }

    /** Discards all but the first {@code rowCount} of the rows in memory, and returns the last of those. */
    public @Nullable Object[] retainFirstRows(int rowCount) {
        order.sortRows(rows, context);
        rows.subList(rowCount, rows.size()).clear();
        memory.releaseAll();
        rows.forEach(memory::reserveRow);
        return rows.getLast();
    }

    /** Passes the rows in order to {@code visitor}, once. Returns false if the visitor stopped the iteration. */
    public boolean visitSortedRows(Predicate<@Nullable Object[]> visitor) {
        if (file != null) {
            writeRun();
            return mergeRuns(visitor);
        }
        order.sortRows(rows, context);
        for (@Nullable Object[] row : rows) {
            context.countWork(RowWork.BUFFERED);
            if (!visitor.test(row)) {
                return false;
            }
        }
        return true;
    }

    /** Restores each sorted row to {@code slots} and passes it to {@code consumer}. */
    public boolean replayRows(FrameSlots slots, @Nullable Object[] frame, RowConsumer consumer) {
        return visitSortedRows(row -> {
            slots.restoreValues(row, frame);
            return consumer.acceptRow();
        });
    }

    @Override
    public void close() {
        memory.releaseAll();
        if (file != null) {
            file.close();
        }
    }

    private void writeRun() {
        if (rows.isEmpty()) {
            return;
        }
        if (file == null) {
            file = context.createSpillFile();
        }
        order.sortRows(rows, context);
        long startOffset = file.getSizeBytes();
        rows.forEach(file::appendRow);
        runs.add(new Run(runs.size(), Iterators.peekingIterator(file.readRows(startOffset, file.getSizeBytes()))));
        // During the merge, each run holds a buffer and one row, both encoded and decoded.
        mergeMemoryBytes += SpillFile.READ_BUFFER_BYTES + 2 * (file.getSizeBytes() - startOffset) / rows.size();
        rows.clear();
        memory.releaseAll();
    }

    private boolean mergeRuns(Predicate<@Nullable Object[]> visitor) {
        memory.reserveBytes(mergeMemoryBytes);
        PriorityQueue<Run> queue = new PriorityQueue<>(
                Comparator.comparing((Run run) -> run.rows.peek(), order).thenComparingInt(Run::index));
        queue.addAll(runs);
        for (Run run = queue.poll(); run != null; run = queue.poll()) {
            context.countWork(RowWork.BUFFERED);
            if (!visitor.test(run.rows.next())) {
                return false;
            }
            if (run.rows.hasNext()) {
                queue.add(run);
            }
        }
        return true;
    }
}
