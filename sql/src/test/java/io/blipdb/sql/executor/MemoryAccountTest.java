package io.blipdb.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.operator.HashLookup;
import io.blipdb.sql.executor.operator.Projection;
import io.blipdb.sql.executor.operator.RowLimit;
import io.blipdb.sql.executor.operator.SingleRow;
import io.blipdb.sql.executor.operator.Slice;
import io.blipdb.sql.executor.operator.Sort;
import io.blipdb.sql.executor.operator.SortKey;
import io.blipdb.sql.executor.spill.SpillDirectory;
import io.blipdb.sql.executor.spill.SpillFile;
import io.blipdb.sql.expression.Constant;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.type.SqlType;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryAccountTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final RowValue NUMBER = new RowValue(0, SqlType.BIGINT, false);
    private static final FrameSlots SLOTS = FrameSlots.ofColumns(List.of(NUMBER));
    private static final RowSource MILLION_NUMBERS =
            (frame, _, consumer) -> LongStream.range(0, 1_000_000).allMatch(number -> {
                frame[0] = number;
                return consumer.acceptRow();
            });

    @TempDir
    private Path spillPath;

    private final List<SpillFile> spillFiles = new ArrayList<>();
    private final MemoryPool pool = new MemoryPool(10 * MEBIBYTE);
    private final MemoryAccount first = new MemoryAccount(pool);
    private final MemoryAccount second = new MemoryAccount(pool);

    @AfterEach
    void releaseMemory() {
        first.reset();
        second.reset();
    }

    @Test
    void statementsShareOneLimitAndResetReturnsEverything() {
        first.reserve(6 * MEBIBYTE);
        assertThatThrownBy(() -> second.reserve(6 * MEBIBYTE))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("6 MiB");
        first.reset();
        second.reset();
        assertThat(pool.getAvailableBytes()).isEqualTo(10 * MEBIBYTE);
    }

    @Test
    void smallStatementSucceedsWhileAnotherHoldsTheWholeLimit() {
        first.reserve(10 * MEBIBYTE);
        second.reserve(100_000);
        assertThat(pool.getAvailableBytes()).isNegative();
    }

    @Test
    void releasedMemoryIsAvailableToOtherStatementsAtOnce() {
        first.reserve(6 * MEBIBYTE);
        first.release(5 * MEBIBYTE);
        assertThat(pool.getAvailableBytes()).isEqualTo(9 * MEBIBYTE);
    }

    @Test
    void sortSpillsUnlessALimitClauseBoundsIt() {
        List<SortKey> keys = List.of(new SortKey(NUMBER, true));
        RowLimit topThree = new RowLimit(new Constant(3L, SqlType.BIGINT), new Constant(0L, SqlType.BIGINT));
        assertThat(readNumbers(new Slice(new Sort(MILLION_NUMBERS, keys, SLOTS, topThree), topThree)))
                .containsExactly(999_999L, 999_998L, 999_997L);
        assertThat(spillFiles).isEmpty();
        assertThat(readNumbers(new Sort(MILLION_NUMBERS, keys, SLOTS, null)))
                .isEqualTo(readNumbers(MILLION_NUMBERS).reversed());
        assertThat(spillFiles).isNotEmpty().noneMatch(SpillFile::isOpen);
    }

    @Test
    void hashJoinSpillsUnlessItCanFallBackToAnIndex() {
        Expression seven = new Constant(7L, SqlType.BIGINT);
        HashLookup lookup = HashLookup.of(MILLION_NUMBERS, List.of(NUMBER), List.of(seven), SLOTS, 1);
        RowSource index = Projection.of(new SingleRow(), List.of(new Projection.Computation(0, seven)));
        assertThat(readNumbers(lookup.withFallback(index))).containsExactly(7L);
        assertThat(spillFiles).isEmpty();
        assertThat(readNumbers(lookup)).containsExactly(7L);
        assertThat(spillFiles).isNotEmpty();
    }

    private List<Object> readNumbers(RowSource source) {
        // These operators use the context only for memory, spill files and for counting rows.
        StatementContext context = Reflection.newProxy(StatementContext.class, (proxy, method, arguments) -> {
            if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            if (!method.getName().equals("createSpillFile")) {
                return method.getName().equals("isForced") ? false : first;
            }
            spillFiles.add(new SpillDirectory(spillPath, () -> Long.MAX_VALUE).createFile());
            return spillFiles.getLast();
        });
        Object[] frame = new Object[2];
        List<Object> numbers = new ArrayList<>();
        source.produceRows(frame, context, () -> numbers.add(frame[0]));
        return numbers;
    }

    @Test
    void onlyTheLargestRowOfAStatementIsCharged() {
        MemoryPool sharedPool = new MemoryPool(6 << 20);
        MemoryAccount stalledReader = new MemoryAccount(sharedPool);
        for (int rowCount = 0; rowCount < 100; rowCount++) {
            stalledReader.reserveForStoredRow(1 << 20);
        }
        MemoryAccount secondReader = new MemoryAccount(sharedPool);
        assertThatThrownBy(() -> secondReader.reserveForStoredRow(1 << 20)).hasMessageContaining("large rows");
        stalledReader.reset();
        secondReader.reset();
    }
}
