package io.blipdb.group;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** UNSAFE. Bounds the gain of cheaper claims. The first byte of the file CLAIM_MODE_FILE selects the mode at run time. */
public enum ClaimPrototype {
    LOG,
    /** A member acknowledges the lock entries that follow its durable entries without an fsync. */
    UNSYNCED_LOG,
    /** A request costs a read barrier, and only its own node applies it. Locks do not exclude across nodes. */
    SEQUENCER;

    private static final ByteBuffer MODE = mapMode();

    public static ClaimPrototype getMode() {
        return values()[MODE.get(0)];
    }

    private static ByteBuffer mapMode() {
        String path = System.getenv("CLAIM_MODE_FILE");
        if (path == null) {
            return ByteBuffer.allocate(1);
        }
        try (FileChannel file = FileChannel.open(Path.of(path))) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
