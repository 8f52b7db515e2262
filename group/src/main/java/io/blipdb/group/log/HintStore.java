package io.blipdb.group.log;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the value of {@link Log#writeHint} in two slots of one file that are overwritten in turn, so a crash tears at
 * most the newer value. The file stays open, because client connections may take all other file descriptors.
 *
 * <p>Slot layout: checksum, length, generation, value.
 */
final class HintStore implements Closeable {
    static final String FILE_NAME = "hint";

    private static final int SLOT_COUNT = 2;
    private static final int SLOT_BYTES = 512;
    private static final int LENGTH_OFFSET = 4;
    private static final int GENERATION_OFFSET = 8;
    private static final int HEADER_BYTES = 16;

    private final LogDirectory directory;
    private final LogExecutors executors;
    private final LogFile file;
    private final AtomicReference<byte @Nullable []> pendingHint = new AtomicReference<>();
    private byte[] recoveredHint = {};
    private long generation;

    /** Creates the file if it is absent. The caller must sync {@code directory} before the first write. */
    HintStore(LogDirectory directory, LogExecutors executors) throws IOException {
        this.directory = directory;
        this.executors = executors;
        file = directory.openFile(FILE_NAME);
        try {
            for (int index = 0; index < Math.min(SLOT_COUNT, file.getSizeBytes() / SLOT_BYTES); index++) {
                ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
                file.read((long) index * SLOT_BYTES, slot);
                if (slot.getInt(0) == computeChecksum(slot) && slot.getLong(GENERATION_OFFSET) > generation) {
                    generation = slot.getLong(GENERATION_OFFSET);
                    recoveredHint = new byte[slot.getInt(LENGTH_OFFSET)];
                    slot.get(HEADER_BYTES, recoveredHint);
                }
            }
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    byte[] getRecoveredHint() {
        return recoveredHint;
    }

    /** Replaces a value whose write has not started yet. */
    void submitHint(byte[] hint) {
        checkArgument(hint.length <= SLOT_BYTES - HEADER_BYTES, "a hint of %s bytes is too long", hint.length);
        if (pendingHint.getAndSet(hint) == null) {
            executors.allocator().execute(() -> writeSlot(requireNonNull(pendingHint.getAndSet(null))));
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeSlot(byte[] hint) {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES)
                .putInt(LENGTH_OFFSET, hint.length)
                .putLong(GENERATION_OFFSET, ++generation)
                .put(HEADER_BYTES, hint);
        slot.putInt(0, computeChecksum(slot));
        try {
            file.write(generation % SLOT_COUNT * SLOT_BYTES, slot);
            file.sync();
        } catch (IOException e) {
            executors
                    .onFailure()
                    .accept(new IOException("cannot write the log in " + directory + ": " + e.getMessage(), e));
        }
    }

    private static int computeChecksum(ByteBuffer slot) {
        return Hashing.crc32c()
                .hashBytes(slot.slice(LENGTH_OFFSET, SLOT_BYTES - LENGTH_OFFSET))
                .asInt();
    }
}
