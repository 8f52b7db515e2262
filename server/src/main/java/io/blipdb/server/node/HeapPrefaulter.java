package io.blipdb.server.node;

import static io.blipdb.server.node.HeapFile.HUGE_PAGE_BYTES;

import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel, and a hypervisor below it, provide the pages into which the heap grows next, so that an event loop
 * does not wait for them. ZGC fills its {@link HeapFile} from the start. Pages that the heap reached first become huge
 * pages afterwards. ZGC frees the pages that it has not used for five minutes, and they are then allocated again, since a
 * load may follow a quiet night.
 */
final class HeapPrefaulter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);

    /** Limits the thread to a tenth of a core. Unpaced, it took a core from the event loops for up to half a second. */
    private static final int PAUSE_PER_WORK_RATIO = 9;

    private static final long UNCOMMIT_CHECK_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Thread thread =
            Thread.ofPlatform().name("heap-prefaulter").daemon().unstarted(this::runLoop);
    private volatile long goalBytes;
    private volatile long prefaultedBytes;

    private HeapPrefaulter() {}

    static HeapPrefaulter start() {
        HeapPrefaulter prefaulter = new HeapPrefaulter();
        prefaulter.thread.start();
        return prefaulter;
    }

    /** Has the pages between the committed heap and {@code newGoalBytes} allocated in the background. */
    void setGoalBytes(long newGoalBytes) {
        goalBytes = newGoalBytes;
        LockSupport.unpark(thread);
    }

    long getPrefaultedBytes() {
        return prefaultedBytes;
    }

    private void runLoop() {
        try {
            HeapFile heapFile = new HeapFile();
            BitSet allocatedPages = new BitSet();
            int committedCount = 0;
            while (true) {
                int previousCount = committedCount;
                committedCount = (int) (Runtime.getRuntime().totalMemory() / HUGE_PAGE_BYTES);
                if (committedCount < previousCount) {
                    // The freed pages can be anywhere in the file.
                    allocatedPages.clear();
                }
                int nextIndex = allocatedPages.nextClearBit(committedCount);
                prefaultedBytes = nextIndex * HUGE_PAGE_BYTES;
                boolean isBelowGoal = prefaultedBytes + HUGE_PAGE_BYTES <= goalBytes;
                int pageIndex = isBelowGoal ? nextIndex : allocatedPages.nextClearBit(0);
                if (isBelowGoal || pageIndex < committedCount) {
                    long startNanos = System.nanoTime();
                    heapFile.allocateRange(pageIndex * HUGE_PAGE_BYTES);
                    allocatedPages.set(pageIndex);
                    LockSupport.parkNanos(PAUSE_PER_WORK_RATIO * (System.nanoTime() - startNanos));
                } else {
                    LockSupport.parkNanos(UNCOMMIT_CHECK_NANOS);
                }
            }
        } catch (IOException failure) {
            LOGGER.info("The heap is not prefaulted: {}", failure.toString());
        }
    }
}
