package io.blipdb.storage.index;

import static io.blipdb.storage.index.KeyTree.NO_REFERENCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTreeTest {
    private static final int KEY_COUNT = 200_000;

    /** The ids that are multiples of this exist before the reader starts. */
    private static final int INITIAL_ID_STEP = 100;

    /** The reference of a key is its id. */
    private record IdKeys(int paddingBytes) implements KeyResolver {
        @Override
        public int compareKey(long reference, byte[] key) {
            return Arrays.compareUnsigned(readKey(reference), key);
        }

        @Override
        public byte[] readKey(long reference) {
            return Bytes.concat(new byte[paddingBytes], Ints.toByteArray((int) reference));
        }
    }

    private volatile int lastWrittenId;

    @ParameterizedTest(name = "{0} bytes of common prefix, shuffled in runs of {1}")
    @CsvSource({"0, 1", "5, 300", "11, 200000", "12, 300", "20, 200000"})
    void readerFindsEveryEarlierKeyWhileItsNodesAreSplitAndReused(int paddingBytes, int runLength) {
        var keys = new IdKeys(paddingBytes);
        var tree = new KeyTree(keys);
        putIds(
                tree,
                keys,
                IntStream.rangeClosed(0, KEY_COUNT / INITIAL_ID_STEP)
                        .map(index -> index * INITIAL_ID_STEP)
                        .toArray());
        int[] ids = IntStream.range(0, KEY_COUNT).toArray();
        for (int start = 0; start < KEY_COUNT; start += runLength) {
            Collections.shuffle(
                    Ints.asList(ids).subList(start, Math.min(KEY_COUNT, start + runLength)), new Random(start));
        }

        CompletableFuture<?> writer = CompletableFuture.runAsync(() -> putIds(tree, keys, ids));
        do {
            assertNeighborsAreFound(tree, lastWrittenId / INITIAL_ID_STEP * INITIAL_ID_STEP);
        } while (!writer.isDone());
        writer.join();

        List<Integer> visitedIds = new ArrayList<>();
        tree.forEachReference(reference -> visitedIds.add((int) reference));
        assertThat(Ints.toArray(visitedIds))
                .isEqualTo(IntStream.rangeClosed(0, KEY_COUNT).toArray());
    }

    private void putIds(KeyTree tree, IdKeys keys, int[] ids) {
        for (int id : ids) {
            lastWrittenId = id % KEY_COUNT;
            assertThat(tree.addKeyIfAbsent(SearchKey.of(keys.readKey(id)), () -> id))
                    .isEqualTo(id);
        }
    }

    private static void assertNeighborsAreFound(KeyTree tree, int firstId) {
        long lastId = (long) firstId + INITIAL_ID_STEP;
        assertThat(tree.findFloorReference(tree.readKey(firstId))).isEqualTo(firstId);
        assertThat(tree.findFloorReference(tree.readKey(lastId - 1))).isBetween((long) firstId, lastId - 1);
        for (boolean reverse : List.of(false, true)) {
            var cursor = new TreeCursor(tree.readKey(firstId), tree.readKey(lastId + 1), reverse);
            List<Long> found = new ArrayList<>();
            for (long id = cursor.findNextReference(tree); id != NO_REFERENCE; id = cursor.findNextReference(tree)) {
                found.add(id);
            }
            assertThat(reverse ? found.reversed() : found)
                    .startsWith((long) firstId)
                    .endsWith(lastId)
                    .isSorted()
                    .doesNotHaveDuplicates();
        }
    }
}
