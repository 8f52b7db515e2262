package io.blipdb.replication.fullcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import io.blipdb.group.GroupStatus;
import io.blipdb.group.LogPin;
import io.blipdb.group.Member;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A checkpoint that one joiner is reading, and the pin on the log that follows it. */
final class DonorSession implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DonorSession.class);

    /** A joiner that restarts within this time resumes its transfer. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final FullCopyContext context;
    private final int joinerId;
    private final long checkpointId;
    private final Path directory;
    private final LogPin logPin;
    private @Nullable Manifest manifest;
    private boolean finished;
    private long lastActivityNanos;
    private long checkpointSeqno;
    private long joinerAppliedSeqno;

    DonorSession(FullCopyContext context, int joinerId, Path parentDirectory) {
        this.context = context;
        this.joinerId = joinerId;
        this.checkpointId = context.uniqueIds().getAsLong();
        this.directory = parentDirectory.resolve(Long.toHexString(checkpointId));
        this.logPin = context.group().pinLog();
        this.lastActivityNanos = context.ticker().read();
    }

    /** Creates the checkpoint from the last flush, and announces it. */
    void createCheckpoint() {
        if (finished) {
            return;
        }
        checkpointSeqno = context.store().createCheckpoint(directory).seqno();
        manifest = Manifest.describeDirectory(
                checkpointId,
                context.group().getLocalMemberId(),
                checkpointSeqno,
                directory,
                context.store().getCheckpointFormat());
        LOGGER.info(
                "Sending a full copy of {} MiB at seqno {} to {}",
                manifest.getTotalBytes() >> 20,
                checkpointSeqno,
                context.getMemberName(joinerId));
        sendManifest();
    }

    void sendManifest() {
        lastActivityNanos = context.ticker().read();
        if (manifest != null) {
            manifest.sendTo(context.group(), joinerId);
        }
    }

    boolean hasCheckpoint(long requestedId) {
        return manifest != null && requestedId == checkpointId;
    }

    void sendChunk(FullCopyMessage.ChunkRequest request) {
        lastActivityNanos = context.ticker().read();
        byte[] bytes = Directories.executeUnchecked(() -> readChunk(request));
        FullCopyMessage.Chunk.create(request, bytes).sendTo(context.group(), joinerId);
        context.counters().add(Counter.SNAPSHOT_BYTES_SENT, bytes.length);
    }

    /** Deletes the checkpoint with {@code finishedId}. The log stays pinned while the joiner catches up from it. */
    void finishCheckpoint(long finishedId) {
        if (finishedId == checkpointId) {
            lastActivityNanos = context.ticker().read();
            finished = true;
            manifest = null;
            Directories.deleteRecursively(directory);
        }
    }

    boolean isFinished() {
        return finished;
    }

    /** Returns whether the joiner has caught up or has made no progress for the idle timeout. */
    boolean checkExpired() {
        GroupStatus status = context.group().getStatus();
        for (GroupStatus.MemberStatus member : status.listAllNodes()) {
            if (finished && member.member().id() == joinerId && member.appliedSeqno() > joinerAppliedSeqno) {
                joinerAppliedSeqno = member.appliedSeqno();
                lastActivityNanos = context.ticker().read();
            }
        }
        // A joiner enters the view before it has caught up, so it must also have passed the pinned entries.
        return (finished
                        && joinerAppliedSeqno
                                >= Math.max(checkpointSeqno, context.store().getDurableSeqno())
                        && (Member.isLearnerId(joinerId)
                                || status.view().memberIds().contains(joinerId)))
                || context.ticker().read() - lastActivityNanos > IDLE_TIMEOUT_NANOS;
    }

    @Override
    public void close() {
        logPin.close();
        finishCheckpoint(checkpointId);
    }

    private byte[] readChunk(FullCopyMessage.ChunkRequest request) throws IOException {
        Manifest.FileEntry file = requireNonNull(manifest).files().get(request.fileIndex());
        byte[] bytes = new byte[file.getChunkBytes(request.offset())];
        try (InputStream input = Files.newInputStream(directory.resolve(file.name()))) {
            input.skipNBytes(request.offset());
            ByteStreams.readFully(input, bytes);
        }
        return bytes;
    }
}
