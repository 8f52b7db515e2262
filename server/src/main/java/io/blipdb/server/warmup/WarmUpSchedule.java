package io.blipdb.server.warmup;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Decides when a {@link WarmUp} starts. Opening the data and replaying the log are serial, so a node with spare cores
 * warms up concurrently with them, and ignores its activity until it is first ready. On a smaller node that would
 * delay the recovery, or that of colocated members. See {@code journal/restart-under-load.md}.
 */
public final class WarmUpSchedule implements Closeable {
    private static final int MIN_CORE_COUNT_FOR_EARLY_START = 4;

    private final Closer closer = Closer.create();
    private final Function<LongSupplier, Closeable> starter;
    private final boolean isStartedEarly;
    private volatile LongSupplier activityCount = () -> 0;

    /** Only the warm-up's thread uses it. */
    private boolean hasBeenReady;

    /** {@code starter} starts the warm-up, which pauses while the count that it is given changes. */
    public WarmUpSchedule(int coreCount, Function<LongSupplier, Closeable> starter) {
        this.starter = starter;
        isStartedEarly = coreCount >= MIN_CORE_COUNT_FOR_EARLY_START;
        if (isStartedEarly) {
            closer.register(starter.apply(() -> activityCount.getAsLong()));
        }
    }

    /** Called once, when all layers of the node exist. */
    public void onNodeStarted(BooleanSupplier isReady, LongSupplier nodeActivityCount) {
        if (isStartedEarly) {
            activityCount = () -> {
                hasBeenReady = hasBeenReady || isReady.getAsBoolean();
                return hasBeenReady ? nodeActivityCount.getAsLong() : 0;
            };
        } else {
            closer.register(starter.apply(nodeActivityCount));
        }
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
