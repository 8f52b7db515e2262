package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTrieTest {
    private static final byte[] KEY_ALPHABET = {0, 1, 0x0F, 0x10, 0x11, 0x7F, (byte) 0x80, (byte) 0xF0, (byte) 0xFF};
    private static final int CONCURRENT_KEY_COUNT = 200_000;

    /** The ids that are multiples of this exist before the reader starts. */
    private static final int INITIAL_ID_STEP = 100;

    @AutoClose
    private final BufferMemory memory = new BufferMemory(new ChunkPool(2));

    private final EntryArena arena = new EntryArena(memory, null);
    private final KeyTrie trie = new KeyTrie(memory, arena);
    private volatile int lastWrittenId;

    @ParameterizedTest(name = "{0} bytes of common prefix, {1} different bytes, batches of up to {2}")
    @CsvSource({"0, 2, 1", "0, 9, 200", "5, 3, 200", "7, 9, 10", "30, 5, 100"})
    void searchesAgreeWithASortedMap(int paddingBytes, int alphabetSize, int maxBatchSize) {
        var random = new Random(paddingBytes + alphabetSize);
        NavigableMap<byte[], Integer> expected = new TreeMap<>(Arrays::compareUnsigned);
        for (int value = 0; value < 3000; ) {
            for (int round = 0; round < 5; round++) {
                byte[] from = createKey(random, paddingBytes, alphabetSize);
                byte[] to = createKey(random, paddingBytes, alphabetSize);
                long address = trie.findAddress(from);
                assertThat(address == NO_ADDRESS ? null : readValue(address)).isEqualTo(expected.get(from));
                Collection<Integer> range = Arrays.compareUnsigned(from, to) < 0
                        ? expected.subMap(from, to).values()
                        : List.of();
                assertThat(scanValues(from, to, false)).isEqualTo(List.copyOf(range));
                assertThat(scanValues(from, to, true).reversed()).isEqualTo(List.copyOf(range));
            }
            List<Mutation> batch = new ArrayList<>();
            for (int count = 1 + random.nextInt(maxBatchSize); count > 0; count--) {
                byte[] key = createKey(random, paddingBytes, alphabetSize);
                expected.put(key, value);
                batch.add(new Mutation.Put(key, Ints.toByteArray(value++)));
            }
            trie.addEntries(batch);
        }
        assertThat(listValues()).isEqualTo(List.copyOf(expected.values()));
    }

    @Test
    void eachKeyMayBeAPrefixOfTheNext() {
        List<Integer> lengths = IntStream.range(0, 5000).boxed().toList();
        trie.addEntries(lengths.stream()
                .<Mutation>map(length -> new Mutation.Put(new byte[length], Ints.toByteArray(length)))
                .toList());

        assertThat(listValues()).isEqualTo(lengths);
        assertThat(scanValues(new byte[10], new byte[4990], true).reversed()).isEqualTo(lengths.subList(10, 4990));
    }

    @ParameterizedTest(name = "shuffled in runs of {0}")
    @CsvSource({"1", "300", "200000"})
    void readerFindsEveryEarlierKeyWhileNodesAreAdded(int runLength) {
        IntStream.rangeClosed(0, CONCURRENT_KEY_COUNT / INITIAL_ID_STEP).forEach(step -> putId(step * INITIAL_ID_STEP));
        int[] ids = IntStream.range(0, CONCURRENT_KEY_COUNT).toArray();
        for (int start = 0; start < ids.length; start += runLength) {
            Collections.shuffle(
                    Ints.asList(ids).subList(start, Math.min(ids.length, start + runLength)), new Random(start));
        }

        CompletableFuture<?> writer =
                CompletableFuture.runAsync(() -> Arrays.stream(ids).forEach(this::putId));
        do {
            int firstId = lastWrittenId / INITIAL_ID_STEP * INITIAL_ID_STEP % CONCURRENT_KEY_COUNT;
            int lastId = firstId + INITIAL_ID_STEP;
            assertThat(readValue(trie.findAddress(Ints.toByteArray(firstId)))).isEqualTo(firstId);
            for (boolean reverse : List.of(false, true)) {
                List<Integer> found = scanValues(Ints.toByteArray(firstId), Ints.toByteArray(lastId + 1), reverse);
                assertThat(reverse ? found.reversed() : found)
                        .startsWith(firstId)
                        .endsWith(lastId)
                        .isSorted()
                        .doesNotHaveDuplicates();
            }
        } while (!writer.isDone());
        writer.join();

        assertThat(Ints.toArray(listValues()))
                .isEqualTo(IntStream.rangeClosed(0, CONCURRENT_KEY_COUNT).toArray());
    }

    private void putId(int id) {
        lastWrittenId = id;
        trie.addEntries(List.of(new Mutation.Put(Ints.toByteArray(id), Ints.toByteArray(id))));
    }

    private List<Integer> listValues() {
        List<Integer> values = new ArrayList<>();
        trie.forEachAddress(address -> values.add(readValue(address)));
        return values;
    }

    private List<Integer> scanValues(byte[] from, byte[] to, boolean reverse) {
        var cursor = new TrieCursor(from, to, reverse);
        List<Integer> values = new ArrayList<>();
        for (long address = cursor.findNextAddress(trie);
                address != NO_ADDRESS;
                address = cursor.findNextAddress(trie)) {
            values.add(readValue(address));
        }
        return values;
    }

    private int readValue(long address) {
        return Ints.fromByteArray(arena.getEntry(address).copyValue());
    }

    /** A few keys leave the common prefix early. */
    private static byte[] createKey(Random random, int paddingBytes, int alphabetSize) {
        byte[] suffix = new byte[random.nextInt(7)];
        for (int index = 0; index < suffix.length; index++) {
            suffix[index] = KEY_ALPHABET[KEY_ALPHABET.length - 1 - random.nextInt(alphabetSize)];
        }
        byte[] padding = new byte[random.nextInt(20) == 0 ? random.nextInt(paddingBytes + 1) : paddingBytes];
        Arrays.fill(padding, (byte) 0x7F);
        return Bytes.concat(padding, suffix);
    }
}
