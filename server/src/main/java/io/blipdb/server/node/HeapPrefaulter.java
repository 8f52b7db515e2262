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

    static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final PrefaultPolicy policy;

    private final Thread thread =
            Thread.ofPlatform().name("heap-prefaulter").daemon().unstarted(this::runLoop);
    private volatile long prefaultedBytes;

    private HeapPrefaulter(PrefaultPolicy policy) {
        this.policy = policy;
    }

    static HeapPrefaulter start(PrefaultPolicy policy) {
        HeapPrefaulter prefaulter = new HeapPrefaulter(policy);
        prefaulter.thread.start();
        return prefaulter;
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
                long committedBytes = Runtime.getRuntime().totalMemory();
                policy.recordCommittedBytes(committedBytes);
                committedCount = (int) (committedBytes / HUGE_PAGE_BYTES);
                if (committedCount < previousCount) {
                    // The freed pages can be anywhere in the file.
                    allocatedPages.clear();
                }
                int nextIndex = allocatedPages.nextClearBit(committedCount);
                prefaultedBytes = nextIndex * HUGE_PAGE_BYTES;
                boolean isBelowGoal = prefaultedBytes + HUGE_PAGE_BYTES <= policy.getGoalBytes();
                int pageIndex = isBelowGoal ? nextIndex : allocatedPages.nextClearBit(0);
                if (isBelowGoal || pageIndex < committedCount) {
                    long startNanos = System.nanoTime();
                    heapFile.allocateRange(pageIndex * HUGE_PAGE_BYTES);
                    allocatedPages.set(pageIndex);
                    long workNanos = System.nanoTime() - startNanos;
                    LockSupport.parkNanos(policy.computePauseNanos(committedBytes, prefaultedBytes, workNanos));
                } else {
                    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                }
            }
        } catch (IOException failure) {
            LOGGER.info("The heap is not prefaulted: {}", failure.toString());
        }
    }
}
