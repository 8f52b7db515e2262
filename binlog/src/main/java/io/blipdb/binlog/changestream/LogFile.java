package io.blipdb.binlog.changestream;

import io.blipdb.binlog.changestream.format.EventWriter;
import io.blipdb.binlog.changestream.format.LogIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one file of the log: a header, and the events from {@code start}. After a full copy it lacks the
 * earlier events, and its name has the offset as a suffix.
 */
record LogFile(Path path, LogPosition start, long endOffset) {
    private static final Pattern NAME_PATTERN =
            Pattern.compile("(binlog-\\p{XDigit}{8}\\.(\\d{6,9}))(?:\\.from-(\\d{1,18}))?");

    static LogFile of(Path directory, LogIdentity identity, LogPosition start) {
        String suffix = start.offset() == EventWriter.FILE_HEADER_BYTES ? "" : ".from-" + start.offset();
        return new LogFile(
                directory.resolve(identity.formatFileName(start.fileNumber()) + suffix), start, start.offset());
    }

    /** Returns null unless {@code path} is a file of the log {@code identity} with a whole header. */
    static @Nullable LogFile readFile(Path path, LogIdentity identity) throws IOException {
        Matcher name = NAME_PATTERN.matcher(path.getFileName().toString());
        if (!name.matches() || !name.group(1).equals(identity.formatFileName(Integer.parseInt(name.group(2))))) {
            return null;
        }
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer header =
                    ByteBuffer.allocate(EventWriter.FILE_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            if (channel.read(header) < header.capacity()) {
                return null;
            }
            long offset = name.group(3) == null ? header.capacity() : Long.parseLong(name.group(3));
            var start = new LogPosition(
                    Integer.parseInt(name.group(2)),
                    offset,
                    header.getLong(EventWriter.NEXT_TRANSACTION_NUMBER_OFFSET) - 1);
            return new LogFile(path, start, offset + channel.size() - header.capacity());
        }
    }

    int getNumber() {
        return start.fileNumber();
    }

    boolean isWhole() {
        return start.offset() == EventWriter.FILE_HEADER_BYTES;
    }

    /** Maps an offset of the log to one of this copy. */
    long getLocalOffset(long offset) {
        return offset - start.offset() + EventWriter.FILE_HEADER_BYTES;
    }

    long getSizeBytes() {
        return getLocalOffset(endOffset);
    }

    LogFile withEndOffset(long offset) {
        return new LogFile(path, start, offset);
    }
}
