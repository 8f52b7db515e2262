package io.blipdb.storage.buffer;

import io.blipdb.storage.StoreCursor;
import org.jspecify.annotations.Nullable;

/** The bottom of a chain of {@link LayerCursor}s: the base of the {@link LayerStack}, in one range. */
final class BaseCursor {
    /** Receives the runs of deleted keys that the cursors of one range step over. */
    interface SkipListener {
        /**
         * The layers from {@code layerIndex} on and the base together have no key between two keys, which are in the
         * order of the scan. Null stands for a bound of the range.
         */
        void onSkippedRun(int layerIndex, byte @Nullable [] previousKey, byte @Nullable [] nextKey, long keyCount);
    }

    private final StoreCursor cursor;
    private final int layerCount;
    private final SkipListener listener;
    private byte @Nullable [] key;
    private long skippedKeyCount;

    BaseCursor(StoreCursor cursor, int layerCount, SkipListener listener) {
        this.cursor = cursor;
        this.layerCount = layerCount;
        this.listener = listener;
    }

    StoreCursor getCursor() {
        return cursor;
    }

    SkipListener getListener() {
        return listener;
    }

    byte @Nullable [] findNextKey() {
        byte[] previousKey = key;
        key = cursor.next() ? cursor.getKey() : null;
        long runKeyCount = cursor.getSkippedKeyCount() - skippedKeyCount;
        if (runKeyCount > 0) {
            skippedKeyCount += runKeyCount;
            listener.onSkippedRun(layerCount, previousKey, key, runKeyCount);
        }
        return key;
    }
}
