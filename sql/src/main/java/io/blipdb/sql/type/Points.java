package io.blipdb.sql.type;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The value of a POINT, as in MySQL and MariaDB: a 4-byte spatial reference id, then the well-known binary form. */
public final class Points {
    static final int SIZE_BYTES = 25;

    private static final byte LITTLE_ENDIAN_MARKER = 1;
    private static final int POINT_TYPE = 1;

    private Points() {}

    public static byte[] encodePoint(double x, double y) {
        return ByteBuffer.allocate(SIZE_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(0)
                .put(LITTLE_ENDIAN_MARKER)
                .putInt(POINT_TYPE)
                .putDouble(x)
                .putDouble(y)
                .array();
    }

    public static boolean isPoint(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        return bytes.length == SIZE_BYTES
                && buffer.get(Integer.BYTES) == LITTLE_ENDIAN_MARKER
                && buffer.getInt(Integer.BYTES + 1) == POINT_TYPE;
    }
}
