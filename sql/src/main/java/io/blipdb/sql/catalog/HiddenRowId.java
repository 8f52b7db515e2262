package io.blipdb.sql.catalog;

import io.blipdb.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The primary key of a table that declares none. An id is an increasing counter followed by 64 random bits that
 * identify the process or a series, so nodes need no coordination. The counter follows the clock only to keep scans in insertion
 * order.
 */
public final class HiddenRowId {
    /** A user's column cannot have this name, because it ends with a space. */
    public static final String COLUMN_NAME = "row_id ";

    public static final SqlType TYPE = SqlType.ofVarbinary(2L * Long.BYTES);

    private static final long PROCESS_ID = new SecureRandom().nextLong();
    private static final AtomicLong COUNTER = new AtomicLong();

    private HiddenRowId() {}

    public static byte[] generate() {
        return generateWithSuffix(PROCESS_ID);
    }

    /** Returns an id with random bits of its own, so that any number of {@link #createSuccessor} calls can follow. */
    public static byte[] generateSeriesStart() {
        return generateWithSuffix(PROCESS_ID ^ ThreadLocalRandom.current().nextLong());
    }

    /** Depends only on {@code id}. Ids that this process generates later are greater than the result. */
    public static byte[] createSuccessor(byte[] id) {
        ByteBuffer successor = ByteBuffer.wrap(id.clone());
        long counter = successor.getLong(0) + 1;
        COUNTER.accumulateAndGet(counter, Math::max);
        return successor.putLong(0, counter).array();
    }

    private static byte[] generateWithSuffix(long suffix) {
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        long counter = COUNTER.updateAndGet(previous -> Math.max(previous + 1, nowMicros));
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(counter)
                .putLong(suffix)
                .array();
    }
}
