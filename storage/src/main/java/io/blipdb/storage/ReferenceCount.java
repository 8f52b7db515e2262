package io.blipdb.storage;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Counts the references to a resource. It starts at 1, and cannot rise again once it is 0. Thread-safe. */
public final class ReferenceCount {
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int COUNT_INDEX = 16;

    /** Every event loop writes the count of a snapshot, so it has a cache line of its own: the middle of this array. */
    private final int[] paddedCount = new int[2 * COUNT_INDEX];

    public ReferenceCount() {
        ELEMENT.setVolatile(paddedCount, COUNT_INDEX, 1);
    }

    /** Adds a reference. The caller must already hold one. */
    public void retain() {
        checkState(tryRetain(), "The last reference has been released");
    }

    /** Adds a reference, unless the last one has been released. */
    public boolean tryRetain() {
        int count;
        do {
            count = (int) ELEMENT.getVolatile(paddedCount, COUNT_INDEX);
        } while (count > 0 && !ELEMENT.compareAndSet(paddedCount, COUNT_INDEX, count, count + 1));
        return count > 0;
    }

    /** Removes a reference, and returns whether it was the last one. The caller must then close the resource. */
    public boolean release() {
        return (int) ELEMENT.getAndAdd(paddedCount, COUNT_INDEX, -1) == 1;
    }
}
