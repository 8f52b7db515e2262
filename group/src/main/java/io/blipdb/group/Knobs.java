package io.blipdb.group;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Temporary: values that an experiment changes while the process runs. */
public final class Knobs {
    private static final ByteBuffer VALUES = mapValues();

    private Knobs() {}

    public static long getValue(int index) {
        return VALUES.getLong(index * 8);
    }

    private static ByteBuffer mapValues() {
        try (FileChannel file = FileChannel.open(
                Path.of("/dev/shm/blipdb-knobs"), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, 4096).order(ByteOrder.LITTLE_ENDIAN);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
