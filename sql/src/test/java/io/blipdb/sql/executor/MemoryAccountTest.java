package io.blipdb.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.sql.error.SqlException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final long MEBIBYTE = 1 << 20;

    private final AtomicLong availableBytes = new AtomicLong(10 * MEBIBYTE);
    private final MemoryAccount first = new MemoryAccount(availableBytes);
    private final MemoryAccount second = new MemoryAccount(availableBytes);

    @Test
    void statementsShareOneLimitAndResetReturnsEverything() {
        first.reserve(6 * MEBIBYTE);
        assertThatThrownBy(() -> second.reserve(6 * MEBIBYTE))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("6 MiB");
        first.reset();
        second.reset();
        assertThat(availableBytes).hasValue(10 * MEBIBYTE);
    }

    @Test
    void smallStatementSucceedsWhileAnotherHoldsTheWholeLimit() {
        first.reserve(10 * MEBIBYTE);
        second.reserve(100_000);
        assertThat(availableBytes).hasValue(0);
    }

    @Test
    void releasedMemoryIsReusedByTheSameStatement() {
        for (int run = 0; run < 5; run++) {
            first.reserve(6 * MEBIBYTE);
            first.release(6 * MEBIBYTE);
        }
        assertThat(availableBytes).hasValue(4 * MEBIBYTE);
    }
}
