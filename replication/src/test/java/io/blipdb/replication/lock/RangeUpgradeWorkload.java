package io.blipdb.replication.lock;

import static com.google.common.base.Preconditions.checkState;
import static io.blipdb.replication.testing.Rows.TABLE;
import static io.blipdb.replication.testing.Rows.createKey;

import io.blipdb.replication.testing.StepCounting;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Returns the steps of many transactions that have incremented the same counters, and then each lock them and end. The
 * first argument has the names of a {@link LockShape}, a {@link RowLockMode} and a {@link Variant}.
 */
public final class RangeUpgradeWorkload implements BiFunction<List<String>, Integer, Long> {
    enum LockShape {
        KEY,
        EQUAL_RANGES,
        DISTINCT_RANGES,
        TABLE
    }

    enum Variant {
        ONE_COUNTER,
        THREE_COUNTERS,
        REVERSE_ORDER,
        /** As many transactions without an increment already wait for the counter. */
        OTHER_WAITERS
    }

    private static final int COUNTER_ROW = 1 << 20;
    private static final long RELEASE_REQUEST_ID = 0;

    @Override
    public Long apply(List<String> names, Integer size) {
        LockShape shape = LockShape.valueOf(names.get(0));
        RowLockMode mode = RowLockMode.valueOf(names.get(1));
        Variant variant = Variant.valueOf(names.get(2));
        List<Long> grantedIds = new ArrayList<>();
        var table = new LockTable(Integer.highestOneBit(4 * size), (_, event) -> {
            if (event instanceof LockEvent.Answered answer && answer.requestId() != RELEASE_REQUEST_ID) {
                grantedIds.add(answer.transactionId());
            }
        });
        List<Integer> ids = IntStream.rangeClosed(1, size).boxed().toList();
        List<Lock> increments = IntStream.range(0, variant == Variant.THREE_COUNTERS ? 3 : 1)
                .mapToObj(offset -> Lock.ofKey(createKey(COUNTER_ROW + offset), RowLockMode.INCREMENT))
                .toList();
        ids.forEach(id -> acquireLocks(table, id, increments));
        if (variant == Variant.OTHER_WAITERS) {
            ids.forEach(id ->
                    acquireLocks(table, size + id, List.of(createLock(LockShape.KEY, RowLockMode.EXCLUSIVE, id))));
        }
        grantedIds.clear();
        return StepCounting.Counter.countSteps(() -> {
            for (int id : variant == Variant.REVERSE_ORDER ? ids.reversed() : ids) {
                acquireLocks(table, id, List.of(createLock(shape, mode, id)));
            }
            // The HolderMonitor does this while the apply thread waits.
            for (LockHolder holder : table.getHolders()) {
                var _ = table.getRules().findBlockingLock(holder);
            }
            for (int index = 0; index < size; index++) {
                checkState(
                        grantedIds.size() == index + 1,
                        "%s has %s grants after %s releases",
                        names,
                        grantedIds.size(),
                        index);
                RandomWaitGraph.applyCommand(table, new LockCommand.Release(grantedIds.get(index), RELEASE_REQUEST_ID));
            }
        });
    }

    private static Lock createLock(LockShape shape, RowLockMode mode, int id) {
        return switch (shape) {
            case KEY -> Lock.ofKey(createKey(COUNTER_ROW), mode);
            case EQUAL_RANGES -> Lock.ofRange(createKey(COUNTER_ROW), createKey(COUNTER_ROW + 10), mode);
            case DISTINCT_RANGES -> Lock.ofRange(createKey(COUNTER_ROW - id), createKey(COUNTER_ROW + 10 + id), mode);
            case TABLE -> Lock.ofTable(TABLE, mode);
        };
    }

    private static void acquireLocks(LockTable table, int id, List<Lock> locks) {
        RandomWaitGraph.applyCommand(table, new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
    }
}
