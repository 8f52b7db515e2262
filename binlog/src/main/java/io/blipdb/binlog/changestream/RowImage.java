package io.blipdb.binlog.changestream;

import static java.util.Objects.requireNonNull;

import io.blipdb.binlog.changestream.format.EventBuffer;
import io.blipdb.binlog.changestream.format.TableFormat;
import io.blipdb.replication.ChangeSink;
import org.jspecify.annotations.Nullable;

/** A row that was encoded ahead of its commit, with the format that its table had then. */
record RowImage(TableFormat format, byte[] bytes) implements ChangeSink.PreparedValue {
    /** The buffer grows if the image exceeds the stored row by more. */
    private static final int SPARE_BYTES = 64;

    /** Returns null if {@code value} cannot be encoded. Its commit then reports that, or has another format. */
    static @Nullable RowImage tryEncode(LogSchema schema, int keyspaceId, byte[] value) {
        try {
            TableFormat format = requireNonNull(schema.findFormat(keyspaceId));
            var buffer = new EventBuffer(value.length + SPARE_BYTES);
            format.writeRow(buffer, value);
            return new RowImage(format, buffer.toByteArray());
        } catch (RuntimeException _) {
            return null;
        }
    }

    @Override
    public int getSizeBytes() {
        return bytes.length;
    }
}
