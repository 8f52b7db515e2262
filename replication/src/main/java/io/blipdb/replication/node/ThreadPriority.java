package io.blipdb.replication.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.blipdb.storage.NativeFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a serial thread precedence on its core. At an equal weight it gets half of a core that it shares with an event
 * loop, which limits the whole node while other cores are idle (journal/apply-pipeline.md).
 */
public final class ThreadPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);

    private static final int NICE_VALUE = -10;
    private static final int PRIO_PROCESS = 0;

    /** Keeps the threads that this one starts, such as the drain's, from inheriting its priority. */
    private static final int SCHED_RESET_ON_FORK = 0x4000_0000;

    private static final int CURRENT_THREAD_ID = 0;

    private ThreadPriority() {}

    /** Has no effect outside Linux, without the permission, or in a process that an operator has given a priority. */
    public static void raiseCurrentThread() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            var getScheduler = new NativeFunction("sched_getscheduler", JAVA_INT, JAVA_INT);
            var setScheduler = new NativeFunction("sched_setscheduler", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
            var getPriority = new NativeFunction("getpriority", JAVA_INT, JAVA_INT, JAVA_INT);
            var setPriority = new NativeFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
            int policy = (int) getScheduler.call(CURRENT_THREAD_ID) | SCHED_RESET_ON_FORK;
            boolean isRaised = getPriority.call(PRIO_PROCESS, CURRENT_THREAD_ID) == 0
                    && setScheduler.call(CURRENT_THREAD_ID, policy, arena.allocateFrom(JAVA_INT, 0)) == 0
                    && setPriority.call(PRIO_PROCESS, CURRENT_THREAD_ID, NICE_VALUE) == 0;
            if (!isRaised) {
                LOGGER.debug("{} keeps its priority", Thread.currentThread().getName());
            }
        } catch (IOException failure) {
            LOGGER.debug("{} keeps its priority", Thread.currentThread().getName(), failure);
        }
    }
}
