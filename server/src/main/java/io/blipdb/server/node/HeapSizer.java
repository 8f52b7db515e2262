package io.blipdb.server.node;

import com.google.common.base.Stopwatch;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import javax.management.NotificationEmitter;

/**
 * Raises ZGC's soft heap limit by one step per collection while they are frequent. ZGC fills whatever limit it has
 * before it reuses memory, and the first touch of a page costs several times the work that allocates it. With the final
 * limit from the start, a node runs at half speed until it has touched gigabytes (journal/jvm-settings.md).
 */
public final class HeapSizer {
    private static final long INITIAL_BYTES = 384L << 20;
    private static final long MIN_STEP_BYTES = 16L << 20;

    /** The step while the pages for it, and {@link #RESERVE_BYTES} beyond them, are already prefaulted. */
    private static final long MAX_STEP_BYTES = 128L << 20;

    private static final long RESERVE_BYTES = 128L << 20;

    /**
     * A young collection takes about 0.1 s of CPU whatever the limit, so beyond this interval more memory gains little.
     */
    private static final Duration SUFFICIENT_INTERVAL = Duration.ofSeconds(8);

    private static final HeapSizer INSTANCE = new HeapSizer();

    private final PrefaultPolicy prefaultPolicy = new PrefaultPolicy();
    private final HeapPrefaulter prefaulter = HeapPrefaulter.start(prefaultPolicy);
    private final Stopwatch sinceCollection = Stopwatch.createStarted();
    private long limitBytes = INITIAL_BYTES;
    private long targetBytes = Runtime.getRuntime().maxMemory();

    private HeapSizer() {}

    static {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector.getName().endsWith("Cycles") && collector instanceof NotificationEmitter emitter) {
                emitter.addNotificationListener((_, _) -> INSTANCE.recordCollection(), null, null);
            }
        }
    }

    /** Sets the size to which the soft limit of this process grows. Live data may take the heap beyond it. */
    public static void setTargetBytes(long targetBytes) {
        INSTANCE.updateSoftLimit(targetBytes);
        INSTANCE.prefaultPolicy.setLimits(targetBytes, 0);
    }

    /** Like {@link #setTargetBytes}, for a node, whose heap can grow by hundreds of MiB in the first second of a load. */
    static void setNodeTargetBytes(long targetBytes) {
        INSTANCE.updateSoftLimit(targetBytes);
        INSTANCE.prefaultPolicy.setLimits(targetBytes, computeNodeLeadBytes(targetBytes));
    }

    static long computeNodeLeadBytes(long targetBytes) {
        return targetBytes / 4;
    }

    private synchronized void recordCollection() {
        if (sinceCollection.elapsed().compareTo(SUFFICIENT_INTERVAL) < 0) {
            long spareBytes = prefaulter.getPrefaultedBytes() - RESERVE_BYTES - limitBytes;
            limitBytes += Math.clamp(spareBytes, MIN_STEP_BYTES, MAX_STEP_BYTES);
        }
        sinceCollection.reset().start();
        updateSoftLimit(targetBytes);
    }

    private synchronized void updateSoftLimit(long newTargetBytes) {
        targetBytes = newTargetBytes;
        limitBytes = Math.min(targetBytes, limitBytes);
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
    }
}
