package io.blipdb.sql.executor.operator;

import com.google.common.collect.Iterators;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.spill.SpillFile;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The build side of a hash join, on disk in key order. Memory holds only the first key of each block. */
public final class SpilledHashTable {
    private static final int BLOCK_BYTES = 1024;

    private final SpillFile file;
    private final NavigableMap<byte[], Long> blockOffsets = new TreeMap<>(Arrays::compareUnsigned);

    /** The file and the memory are held until the statement ends. */
    public SpilledHashTable(KeyedRows rows, StatementContext context) {
        file = context.createSpillFile();
        MemoryReservation memory = new MemoryReservation(context);
        rows.visitRows((row, isFirstOfKey) -> {
            if (blockOffsets.isEmpty()
                    || (isFirstOfKey
                            && file.getSizeBytes() - blockOffsets.lastEntry().getValue() >= getBlockBytes())) {
                memory.reserveHashEntry(KeyedRows.getKey(row));
                blockOffsets.put(KeyedRows.getKey(row), file.getSizeBytes());
            }
            file.appendRow(row);
            return true;
        });
    }

    public Iterator<@Nullable Object[]> findRows(Object key) {
        byte[] encodedKey = HashKey.encodeKey(key);
        Map.Entry<byte[], Long> block = blockOffsets.floorEntry(encodedKey);
        Map.Entry<byte[], Long> nextBlock = blockOffsets.higherEntry(encodedKey);
        return Iterators.filter(
                file.readRows(
                        block == null ? 0 : block.getValue(),
                        nextBlock == null ? file.getSizeBytes() : nextBlock.getValue()),
                row -> Arrays.equals(KeyedRows.getKey(row), encodedKey));
    }

    /** Blocks grow slowly, so that their number is proportional to the square root of a large file's size. */
    private int getBlockBytes() {
        return BLOCK_BYTES + blockOffsets.size() / 64;
    }
}
