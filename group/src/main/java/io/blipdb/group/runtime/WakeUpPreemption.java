package io.blipdb.group.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Chooses whether a thread that wakes up displaces a running one. Under Linux's {@code SCHED_BATCH} it does not. It keeps
 * its share of the CPU and still takes an idle core at once, so its batches grow only while all cores are busy, which no
 * timer achieves. See journal/group-batching.md.
 */
final class WakeUpPreemption {
    private static final int CURRENT_THREAD_ID = 0;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;
    private static final MemorySegment ZERO_PRIORITY = Arena.global().allocateFrom(JAVA_INT, 0);

    private static final MethodHandle GET_SCHEDULER =
            findFunction("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_SCHEDULER =
            findFunction("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private WakeUpPreemption() {}

    /** Applies to the calling thread, unless an operator has given it a real-time or idle policy. A refusal costs only CPU. */
    static void setEnabled(boolean isEnabled) {
        try {
            if ((int) GET_SCHEDULER.invokeExact(CURRENT_THREAD_ID) == (isEnabled ? SCHED_BATCH : SCHED_OTHER)) {
                int policy = isEnabled ? SCHED_OTHER : SCHED_BATCH;
                var _ = (int) SET_SCHEDULER.invokeExact(CURRENT_THREAD_ID, policy, ZERO_PRIORITY);
            }
        } catch (Throwable failure) {
            throw new IllegalStateException("The native call sched_setscheduler failed", failure);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
