package io.blipdb.sql.expression;

import com.sun.management.ThreadMXBean;
import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.Values;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/**
 * Estimates the size of a plan while it is built, and fails the statement once that exceeds the free memory. The
 * estimate derives from what the thread allocates, so it also covers views and whatever else expands a short text.
 * {@code journal/query-memory.md} has the measurements behind the constants.
 */
public final class PlanningMemory {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final ScopedValue<PlanningMemory> CURRENT = ScopedValue.newInstance();

    /** A long list retains up to a third of what planning it allocates, and no more than this for each token. */
    private static final int MAX_BYTES_PER_TOKEN = 300;

    private static final int ALLOCATION_PER_LIST_BYTE = 3;

    /** Views, joins and wildcards retain about this share of the allocation, whatever the length of the text. */
    private static final int ALLOCATION_PER_EXPANDED_BYTE = 48;

    private static final int STEPS_PER_CHECK = 64;

    private final MemoryPool pool;
    private final long tokenCount;
    private final long initialAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    private long reservedBytes;
    private long copiedBytes;
    private int stepCount;

    /** {@code tokenCount} is the approximate length of the statement. Only the calling thread may use the result. */
    public PlanningMemory(MemoryPool pool, long tokenCount) {
        this.pool = pool;
        this.tokenCount = tokenCount;
    }

    /** Reports that a part of a plan was built, also to the {@link StepCounter}. Outside {@link #executePlanning} it does nothing. */
    public static void countStep() {
        StepCounter.countStep();
        if (CURRENT.isBound()) {
            PlanningMemory memory = CURRENT.get();
            if (++memory.stepCount % STEPS_PER_CHECK == 0) {
                memory.reserveEstimate();
            }
        }
    }

    /** Reports a copy of {@code sizeBytes} that the plan keeps. Unlike its nodes, a long literal is all of what was allocated for it. */
    public static void countCopy(long sizeBytes) {
        StepCounter.countSteps(sizeBytes / ConversionContext.BYTES_PER_COMPARISON);
        if (sizeBytes >= Values.MIN_LARGE_VALUE_BYTES && CURRENT.isBound()) {
            PlanningMemory memory = CURRENT.get();
            memory.copiedBytes += sizeBytes;
            memory.reserveEstimate();
        }
    }

    public static SqlException createExhaustedError() {
        return new SqlException(
                ErrorCode.OUT_OF_RESOURCES, "the plan of this statement needs more memory than is free; split it");
    }

    /** Holds the memory of the growing plan until {@code planning} ends. */
    public <T> T executePlanning(Supplier<T> planning) {
        try {
            return ScopedValue.where(CURRENT, this).call(planning::get);
        } finally {
            pool.resize(reservedBytes, 0);
        }
    }

    public long estimatePlanBytes() {
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - initialAllocatedBytes;
        return Math.min(allocatedBytes / ALLOCATION_PER_LIST_BYTE, tokenCount * MAX_BYTES_PER_TOKEN)
                + allocatedBytes / ALLOCATION_PER_EXPANDED_BYTE
                + copiedBytes;
    }

    private void reserveEstimate() {
        long sizeBytes = estimatePlanBytes();
        if (!pool.tryResize(reservedBytes, sizeBytes)) {
            throw createExhaustedError();
        }
        reservedBytes = sizeBytes;
    }
}
