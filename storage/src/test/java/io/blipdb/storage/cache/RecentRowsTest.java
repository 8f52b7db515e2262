package io.blipdb.storage.cache;

import static com.google.common.primitives.Ints.toByteArray;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentRowsTest {
    private final RecentRows rows = new RecentRows();

    @Test
    void displacedKeyNeverGetsTheValueOfAnother() {
        for (int id = 0; id < 10_000; id++) {
            rows.addRow(toByteArray(id), toByteArray(-id));
        }

        for (int id = 0; id < 10_000; id++) {
            assertThat(rows.findValue(toByteArray(id))).isIn(null, toByteArray(-id));
        }
    }

    @Test
    void callerMayReuseItsArrays() {
        byte[] key = {1};
        byte[] value = {2};
        rows.addRow(key, value);
        key[0] = 0;
        value[0] = 0;

        assertThat(rows.findValue(new byte[] {1})).containsExactly(2);
    }
}
