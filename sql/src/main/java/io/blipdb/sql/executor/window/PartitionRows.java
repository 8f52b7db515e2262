package io.blipdb.sql.executor.window;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.blipdb.sql.executor.Fallback;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.operator.MemoryReservation;
import io.blipdb.sql.executor.spill.SpillFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of one partition, by index. When memory is scarce they move to disk, and are read a block at a time. */
final class PartitionRows implements AutoCloseable {
    /** A function reads near three positions at most: the current row and the two ends of its frame. */
    private static final int CACHED_BLOCK_COUNT = 6;

    private final StatementContext context;
    private final MemoryReservation memory;
    private final List<@Nullable Object[]> bufferedRows = new ArrayList<>();
    private final NavigableMap<Integer, Long> blockOffsetsByFirstIndex = new TreeMap<>();
    private final LinkedHashMap<Integer, List<@Nullable Object[]>> cachedBlocks = new LinkedHashMap<>();
    private @Nullable SpillFile file;
    private int rowCount;

    PartitionRows(StatementContext context) {
        this.context = context;
        this.memory = new MemoryReservation(context);
    }

    int getRowCount() {
        return rowCount;
    }

    void addRow(@Nullable Object[] row) {
        if (file != null) {
            appendToFile(file, rowCount++, row);
            return;
        }
        memory.reserveRow(row);
        bufferedRows.add(row);
        rowCount++;
        if (memory.shouldSpill(Fallback.WINDOW_PARTITION_SPILL)) {
            file = context.createSpillFile();
            for (int index = 0; index < rowCount; index++) {
                appendToFile(file, index, bufferedRows.get(index));
            }
            bufferedRows.clear();
            memory.releaseAll();
        }
    }

    /** No row may be added between this call and {@link #clearRows()}. */
    @Nullable
    Object[] getRow(int index) {
        if (file == null) {
            return bufferedRows.get(index);
        }
        int firstIndex = requireNonNull(blockOffsetsByFirstIndex.floorKey(index));
        List<@Nullable Object[]> block = cachedBlocks.computeIfAbsent(firstIndex, this::readBlock);
        if (cachedBlocks.size() > CACHED_BLOCK_COUNT) {
            cachedBlocks.pollFirstEntry();
        }
        return block.get(index - firstIndex);
    }

    void clearRows() {
        bufferedRows.clear();
        memory.releaseAll();
        rowCount = 0;
        if (file != null) {
            blockOffsetsByFirstIndex.clear();
            cachedBlocks.clear();
            file.close();
            file = null;
        }
    }

    @Override
    public void close() {
        clearRows();
    }

    private void appendToFile(SpillFile target, int index, @Nullable Object[] row) {
        if (index == 0
                || target.getSizeBytes() - blockOffsetsByFirstIndex.lastEntry().getValue()
                        >= SpillFile.READ_BUFFER_BYTES) {
            blockOffsetsByFirstIndex.put(index, target.getSizeBytes());
        }
        target.appendRow(row);
    }

    private List<@Nullable Object[]> readBlock(int firstIndex) {
        SpillFile source = requireNonNull(file);
        Map.Entry<Integer, Long> next = blockOffsetsByFirstIndex.higherEntry(firstIndex);
        return Lists.newArrayList(source.readRows(
                requireNonNull(blockOffsetsByFirstIndex.get(firstIndex)),
                next == null ? source.getSizeBytes() : next.getValue()));
    }
}
