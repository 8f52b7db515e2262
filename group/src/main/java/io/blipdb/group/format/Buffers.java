package io.blipdb.group.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Length-prefixed values. Readers check each length against the input, so a corrupt one allocates nothing. */
final class Buffers {
    private Buffers() {}

    static void writeBytes(ByteBuffer target, byte[] value) {
        target.putInt(value.length).put(value);
    }

    static byte[] readBytes(ByteBuffer source) {
        byte[] value = new byte[readLength(source)];
        source.get(value);
        return value;
    }

    static void writeString(ByteBuffer target, String value) {
        writeBytes(target, value.getBytes(StandardCharsets.UTF_8));
    }

    static String readString(ByteBuffer source) {
        return new String(readBytes(source), StandardCharsets.UTF_8);
    }

    static int getSizeBytes(String value) {
        return Integer.BYTES + value.getBytes(StandardCharsets.UTF_8).length;
    }

    static void writeBoolean(ByteBuffer target, boolean value) {
        target.put((byte) (value ? 1 : 0));
    }

    static boolean readBoolean(ByteBuffer source) {
        return source.get() != 0;
    }

    static void writeEnum(ByteBuffer target, Enum<?> value) {
        target.put((byte) value.ordinal());
    }

    static <E extends Enum<E>> E readEnum(ByteBuffer source, E[] constants) {
        int ordinal = source.get();
        checkArgument(ordinal >= 0 && ordinal < constants.length, "unknown enum ordinal %s", ordinal);
        return constants[ordinal];
    }

    static <T> void writeList(ByteBuffer target, List<T> values, Consumer<T> elementWriter) {
        target.putInt(values.size());
        values.forEach(elementWriter);
    }

    static <T> List<T> readList(ByteBuffer source, Supplier<T> elementReader) {
        int count = readLength(source);
        List<T> values = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            values.add(elementReader.get());
        }
        return values;
    }

    static int readLength(ByteBuffer source) {
        int length = source.getInt();
        checkArgument(
                length >= 0 && length <= source.remaining(),
                "length %s is outside the remaining %s bytes",
                length,
                source.remaining());
        return length;
    }
}
