package io.blipdb.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.blipdb.group.Group;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.Store;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushSchedulerTest {
    private long nowNanos;
    private long putSurplus;

    @ParameterizedTest(name = "{0} space, and {1} more puts than deletions")
    @CsvSource({"AMPLE, -5000, false", "LOW, -5000, true", "LOW, 0, true", "LOW, 5000, false", "FULL, 5000, true"})
    void flushIsEarlyOnlyIfItCanFreeSpaceThatIsShort(DiskSpace.State state, long addedSurplus, boolean isExpected) {
        var space = new DiskSpace(1L << 30, 0, 0, 0, state);
        Store store = Reflection.newProxy(
                Store.class, (_, method, _) -> method.getName().equals("getDiskSpace") ? space : putSurplus);
        var scheduler = new FlushScheduler(store, Reflection.newProxy(Group.class, (_, _, _) -> null), new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        // The load of an earlier interval does not count.
        putSurplus += 1_000_000;
        nowNanos += TimeUnit.SECONDS.toNanos(3);
        assertThat(scheduler.isFlushDue()).isEqualTo(space.isFull());

        putSurplus += addedSurplus;
        nowNanos += TimeUnit.SECONDS.toNanos(3);

        assertThat(scheduler.isFlushDue()).isEqualTo(isExpected);
    }
}
