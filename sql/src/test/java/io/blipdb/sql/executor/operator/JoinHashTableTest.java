package io.blipdb.sql.executor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JoinHashTableTest {
    @Test
    void emptyTableMatchesNoKey() {
        assertThat(findRowIndexes(buildTable(List.of()), -1L)).isEmpty();
    }

    @Test
    void rowsOfOneKeyKeepTheirInsertionOrder() {
        JoinHashTable table = buildTable(
                LongStream.range(0, 3000).map(index -> index % 1000).boxed().toList());

        for (int key = 0; key < 1000; key++) {
            assertThat(findRowIndexes(table, (long) key)).containsExactly(key, key + 1000, key + 2000);
            assertThat(findRowIndexes(table, -1L - key)).isEmpty();
        }
    }

    @Test
    void differentKeysWithEqualHashesDoNotMatch() {
        JoinHashTable table = buildTable(List.of("Aa", "BB", "Aa"));

        assertThat(JoinHashTable.computeHash("Aa")).isEqualTo(JoinHashTable.computeHash("BB"));
        assertThat(findRowIndexes(table, "Aa")).containsExactly(0, 2);
        assertThat(findRowIndexes(table, "BB")).containsExactly(1);
    }

    private static JoinHashTable buildTable(List<?> keys) {
        var builder = new JoinHashTable.Builder();
        for (int index = 0; index < keys.size(); index++) {
            builder.addRow(keys.get(index), new @Nullable Object[] {index});
        }
        return builder.buildTable();
    }

    private static List<@Nullable Object> findRowIndexes(JoinHashTable table, Object key) {
        List<@Nullable Object> rowIndexes = new ArrayList<>();
        int hash = JoinHashTable.computeHash(key);
        for (int index = table.getFirstIndex(hash);
                index != JoinHashTable.NO_INDEX;
                index = table.getNextIndex(index)) {
            if (table.hasKeyAt(index, hash, key)) {
                rowIndexes.add(table.getRow(index)[0]);
            }
        }
        return rowIndexes;
    }
}
