package io.blipdb.mysql.packet;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Deque;

/** Each thread's spare output arrays. The most recently used one is reused first, since it is still in the cache. */
final class ArrayPool {
    private static final int INITIAL_ARRAY_BYTES = 1024;
    private static final int MAX_ARRAY_BYTES = 32 * 1024;
    private static final int MAX_ARRAY_COUNT = 128;

    private static final FastThreadLocal<Deque<byte[]>> SPARE_ARRAYS = new FastThreadLocal<>() {
        @Override
        protected Deque<byte[]> initialValue() {
            return new ArrayDeque<>();
        }
    };

    private ArrayPool() {}

    /** Returns an array with arbitrary contents. */
    static byte[] acquireArray() {
        byte[] spare = SPARE_ARRAYS.get().pollLast();
        return spare == null ? new byte[INITIAL_ARRAY_BYTES] : spare;
    }

    static void releaseArray(byte[] array) {
        Deque<byte[]> spares = SPARE_ARRAYS.get();
        if (array.length <= MAX_ARRAY_BYTES && spares.size() < MAX_ARRAY_COUNT) {
            spares.addLast(array);
        }
    }
}
