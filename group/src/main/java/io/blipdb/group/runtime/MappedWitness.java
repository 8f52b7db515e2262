package io.blipdb.group.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.state.Witness;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Witness} in a mapped file on a memory file system, so a write needs no system call. The first byte selects
 * one of two slots, or neither, and changes only after the slot is complete. The header also names the attachment of the
 * data volume that the state was written for.
 */
public final class MappedWitness implements Witness {
    /** The attachment id of a volume that has none, and in a file of a release up to 0.3.0. */
    public static final long UNKNOWN_ATTACHMENT = 0;

    /** Stored for a volume without an id, so that its file is not taken for one of such a release. */
    private static final long UNIDENTIFIED_ATTACHMENT = -1;

    private static final int ATTACHMENT_OFFSET = Long.BYTES;
    private static final int SLOT_BYTES = 64;
    private static final int FILE_BYTES = 3 * SLOT_BYTES;
    private static final byte FIRST_SLOT = 1;
    private static final byte SECOND_SLOT = 2;

    private final ByteBuffer memory;

    /** {@code attachmentId} must change whenever the data volume is attached to this machine again. Without one, no earlier state confirms the disk. */
    public MappedWitness(Path file, long attachmentId) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            if (channel.size() != FILE_BYTES) {
                // This allocates the page. On a full file system, a store to a hole would end the process.
                channel.truncate(0).write(ByteBuffer.allocate(FILE_BYTES));
            }
            memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        }
        long previousAttachmentId = memory.getLong(ATTACHMENT_OFFSET);
        State state = readState();
        boolean hasStayedAttached = attachmentId != UNKNOWN_ATTACHMENT
                && (previousAttachmentId == UNKNOWN_ATTACHMENT || previousAttachmentId == attachmentId);
        if (state != null && !hasStayedAttached) {
            // The volume may have run on another machine. The state still exposes a disk that is older than it.
            writeState(state.withoutConfirmation());
        }
        memory.putLong(ATTACHMENT_OFFSET, attachmentId == UNKNOWN_ATTACHMENT ? UNIDENTIFIED_ATTACHMENT : attachmentId);
    }

    /** Makes the witness in {@code file} accept the next attachment. It is for fault injection, whose volume stays on its machine. */
    public static void forgetAttachment(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, UNKNOWN_ATTACHMENT), ATTACHMENT_OFFSET);
        }
    }

    @Override
    public @Nullable State readState() {
        byte slotIndex = memory.get(0);
        if (slotIndex != FIRST_SLOT && slotIndex != SECOND_SLOT) {
            return null;
        }
        memory.position(slotIndex * SLOT_BYTES);
        return new State(
                memory.getLong(),
                memory.getLong(),
                memory.getLong(),
                new LogPosition(memory.getLong(), memory.getLong()),
                new LogPosition(memory.getLong(), memory.getLong()),
                memory.getLong());
    }

    @Override
    public void writeState(State state) {
        byte slotIndex = memory.get(0) == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
        memory.position(slotIndex * SLOT_BYTES)
                .putLong(state.incarnation())
                .putLong(state.confirmedGeneration())
                .putLong(state.promisedEpoch())
                .putLong(state.acknowledged().epoch())
                .putLong(state.acknowledged().seqno())
                .putLong(state.committed().epoch())
                .putLong(state.committed().seqno())
                .putLong(state.nextIncarnation());
        VarHandle.releaseFence();
        memory.put(0, slotIndex);
        VarHandle.storeStoreFence();
    }
}
