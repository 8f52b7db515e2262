package io.blipdb.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LockedRowsTest {
    private static final long MAX_SIZE_BYTES = 1024;
    private static final byte[] KEY = {1};

    @Test
    void recordOfClusterVersion3ExcludesNoRow() {
        assertThat(isEligibleInMove(List.of())).isTrue();
    }

    @Test
    void readThatHasLockedNothingExcludesEveryRow() {
        var original = new StatementInputs(List.of(), MAX_SIZE_BYTES);
        assertThat(original.getLockedRows(false).isEligible(KEY)).isTrue();

        assertThat(isEligibleInMove(original.getRecordedInputs())).isFalse();
    }

    private static boolean isEligibleInMove(List<StatementInputs.Input> originalInputs) {
        return new StatementInputs(originalInputs, MAX_SIZE_BYTES)
                .getLockedRows(true)
                .isEligible(KEY);
    }
}
