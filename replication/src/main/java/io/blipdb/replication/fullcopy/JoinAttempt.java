package io.blipdb.replication.fullcopy;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.storage.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to fetch a checkpoint from one donor and install it. */
final class JoinAttempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(FullCopyService.class);
    private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The donor no longer has the checkpoint, but may offer one with mostly the same files. */
    static final class CheckpointLostException extends IOException {
        private static final long serialVersionUID = 1;

        CheckpointLostException() {
            super("it has restarted or discarded the checkpoint");
        }
    }

    private final FullCopyContext context;
    private final int donorId;
    private final long localSeqno;
    private final Path directory;

    /** What earlier attempts have received from this donor. */
    private final long resumableBytes;

    /** Completes when the last chunk is written or the attempt is given up. */
    private final CompletableFuture<ChunkDownloader> download = new CompletableFuture<>();

    private @Nullable ChunkDownloader downloader;
    private long lastProgressNanos;
    private long lastMessageNanos;

    JoinAttempt(FullCopyContext context, int donorId, long localSeqno, Path directory, long resumableBytes) {
        this.context = context;
        this.donorId = donorId;
        this.localSeqno = localSeqno;
        this.directory = directory;
        this.resumableBytes = resumableBytes;
        this.lastProgressNanos = context.ticker().read();
    }

    /** Returns a future of the store's new position. When it completes, the attempt no longer touches the disk. */
    CompletableFuture<DeliveryPosition> start() {
        requestManifest();
        return download.handle((_, _) -> downloader)
                .thenCompose(started -> started == null
                        ? CompletableFuture.completedFuture(directory)
                        : started.getCheckpoint().awaitCompleteFiles())
                .thenCompose(this::installFiles);
    }

    private CompletableFuture<DeliveryPosition> installFiles(Path files) {
        sendFinished(download.join().getManifest());
        return CompletableFuture.runAsync(
                        () -> context.store().getCheckpointFormat().verifyDirectory(files), context.workerExecutor())
                .thenCompose(_ -> context.installer().apply(files))
                .whenCompleteAsync((_, _) -> Directories.deleteRecursively(directory), context.executor());
    }

    FullCopyProgress getProgress() {
        return downloader == null ? FullCopyProgress.NONE : downloader.getProgress();
    }

    boolean hasLocalWriteFailed() {
        return downloader != null && downloader.getCheckpoint().hasWriteFailed();
    }

    int getDonorId() {
        return donorId;
    }

    /** Handles a message of the donor, or with null only the passage of time. */
    void advanceDownload(@Nullable FullCopyMessage message) {
        if (download.isDone()) {
            if (download.state() == Future.State.SUCCESS && isRepeatDue()) {
                // A slow installation could outlast the donor's idle timeout, which releases its pinned log.
                sendFinished(download.resultNow().getManifest());
            }
            return;
        }
        try {
            // A stall of the local disk does not count against the donor.
            if (acceptMessage(message)
                    || (downloader != null && downloader.getCheckpoint().isWriteQueueFull())) {
                lastProgressNanos = context.ticker().read();
            }
            sendRequests();
        } catch (IOException | UncheckedIOException | CompletionException | TimeoutException failure) {
            download.completeExceptionally(failure);
        }
    }

    private boolean acceptMessage(@Nullable FullCopyMessage message) throws IOException {
        if (message instanceof FullCopyMessage.Refusal(String reason)) {
            throw new IOException(reason);
        }
        if (downloader != null) {
            if (message instanceof FullCopyMessage.UnknownCheckpoint(long checkpointId)
                    && checkpointId == downloader.getManifest().checkpointId()) {
                throw new CheckpointLostException();
            }
            return message instanceof FullCopyMessage.Chunk chunk && downloader.acceptChunk(chunk);
        }
        if (!(message instanceof Manifest manifest)) {
            return false;
        }
        if (manifest.seqno() <= localSeqno) {
            // The donor still offers the checkpoint of an earlier transfer.
            sendFinished(manifest);
            return false;
        }
        downloader = new ChunkDownloader(context, manifest, new IncomingCheckpoint(context, directory, manifest));
        LOGGER.info(
                "Receiving a full copy of {} MiB at seqno {} from {}; {} MiB are already here",
                manifest.getTotalBytes() >> 20,
                manifest.seqno(),
                context.getMemberName(donorId),
                getProgress().receivedBytes() >> 20);
        return true;
    }

    private void sendRequests() throws TimeoutException {
        long nowNanos = context.ticker().read();
        if (downloader != null && downloader.isComplete()) {
            download.complete(downloader);
        } else if (nowNanos - lastProgressNanos
                > DonorTimeout.computeTimeout(
                                context.group().getStatus().members(),
                                donorId,
                                Math.max(resumableBytes, getProgress().receivedBytes()))
                        .toNanos()) {
            throw new TimeoutException(
                    "no progress for " + TimeUnit.NANOSECONDS.toSeconds(nowNanos - lastProgressNanos) + " s");
        } else if (downloader != null) {
            downloader.sendRequests();
        } else if (isRepeatDue()) {
            requestManifest();
        }
    }

    private boolean isRepeatDue() {
        return context.ticker().read() - lastMessageNanos > REPEAT_INTERVAL_NANOS;
    }

    private void requestManifest() {
        lastMessageNanos = context.ticker().read();
        new FullCopyMessage.ManifestRequest().sendTo(context.group(), donorId);
    }

    private void sendFinished(Manifest manifest) {
        lastMessageNanos = context.ticker().read();
        new FullCopyMessage.Finished(manifest.checkpointId()).sendTo(context.group(), donorId);
    }
}
