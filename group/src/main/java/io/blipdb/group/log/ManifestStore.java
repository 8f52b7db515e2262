package io.blipdb.group.log;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the manifest in two files that are overwritten one after the other. A crash tears at most one, and once a write
 * has returned both are equal, so damage to one file never brings back an older promise.
 *
 * <p>File layout: checksum, length, format version, generation, manifest.
 */
final class ManifestStore {
    static final List<String> FILE_NAMES = List.of("manifest-a", "manifest-b");

    /** Covers the manifest and the segment records. */
    private static final int FORMAT_VERSION = 1;

    private static final int LENGTH_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int GENERATION_OFFSET = 12;
    private static final int HEADER_BYTES = 20;
    private static final int MAX_FILE_BYTES = 64 << 20;

    private final LogDirectory directory;
    private List<String> writeOrder = FILE_NAMES;
    private long generation;

    ManifestStore(LogDirectory directory) {
        this.directory = directory;
    }

    /** Returns the newest valid manifest, if any. */
    @Nullable
    Manifest read() throws IOException {
        Manifest newest = null;
        for (String name : FILE_NAMES) {
            ByteBuffer content = readVerifiedFile(name);
            if (content != null && content.getLong(GENERATION_OFFSET) > generation) {
                generation = content.getLong(GENERATION_OFFSET);
                newest = Manifest.decode(content.position(HEADER_BYTES));
                // The file that is known to be good is overwritten last.
                writeOrder = name.equals(FILE_NAMES.getLast()) ? FILE_NAMES : FILE_NAMES.reversed();
            }
        }
        return newest;
    }

    void write(Manifest manifest) throws IOException {
        byte[] body = manifest.encode();
        int length = HEADER_BYTES + body.length;
        if (length > MAX_FILE_BYTES) {
            throw new IOException("log manifest of " + length + " bytes exceeds " + MAX_FILE_BYTES);
        }
        ByteBuffer content = ByteBuffer.allocate(length);
        content.putInt(0)
                .putInt(length)
                .putInt(FORMAT_VERSION)
                .putLong(++generation)
                .put(body);
        content.putInt(0, computeChecksum(content, length));
        for (String name : writeOrder) {
            try (LogFile file = directory.openFile(name)) {
                file.write(0, content.clear());
                file.sync();
            }
        }
    }

    private @Nullable ByteBuffer readVerifiedFile(String name) throws IOException {
        ByteBuffer content;
        try (LogFile file = directory.openFile(name)) {
            content = ByteBuffer.allocate((int) Math.min(file.getSizeBytes(), MAX_FILE_BYTES));
            file.read(0, content);
            // A killed process may have left this copy only in the page cache, after a failed fsync in clean pages.
            file.write(0, content.slice(0, content.position()));
            file.sync();
        }
        int length = content.position() < HEADER_BYTES ? 0 : content.getInt(LENGTH_OFFSET);
        if (length < HEADER_BYTES
                || length > content.position()
                || content.getInt(0) != computeChecksum(content, length)) {
            return null;
        }
        int version = content.getInt(VERSION_OFFSET);
        if (version != FORMAT_VERSION) {
            throw new IOException("log format version " + version + " is not supported; expected " + FORMAT_VERSION);
        }
        return content.limit(length);
    }

    private static int computeChecksum(ByteBuffer content, int length) {
        return Hashing.crc32c()
                .hashBytes(content.slice(LENGTH_OFFSET, length - LENGTH_OFFSET))
                .asInt();
    }
}
