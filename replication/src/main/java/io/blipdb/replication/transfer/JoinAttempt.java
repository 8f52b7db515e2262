package io.blipdb.replication.transfer;

import io.blipdb.group.DeliveryPosition;
import io.blipdb.storage.Directories;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One attempt to fetch a checkpoint from one donor and install it. */
final class JoinAttempt {
    private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Longer than a blip, because a change of donor discards what was received. */
    private static final long DONOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

    /** An unreachable donor is given up this soon while little is discarded: a quorum may be waiting for the joiner. */
    private static final long UNREACHABLE_DONOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_DISCARDED_BYTES = 256 << 20;

    private final TransferContext context;
    private final int donorId;
    private final long localSeqno;
    private final Path directory;

    /** Completes when the last chunk is written or the attempt is given up. */
    private final CompletableFuture<ChunkDownloader> download = new CompletableFuture<>();

    private @Nullable ChunkDownloader downloader;
    private long lastProgressNanos;
    private long lastMessageNanos;

    JoinAttempt(TransferContext context, int donorId, long localSeqno, Path directory) {
        this.context = context;
        this.donorId = donorId;
        this.localSeqno = localSeqno;
        this.directory = directory;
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
        return CompletableFuture.runAsync(() -> context.store().verifyCheckpoint(files), context.workerExecutor())
                .thenCompose(_ -> context.installer().apply(files))
                .whenCompleteAsync((_, _) -> Directories.deleteRecursively(directory), context.executor());
    }

    TransferProgress getProgress() {
        return downloader == null ? TransferProgress.NONE : downloader.getProgress();
    }

    /** Handles a manifest or chunk, or with null only the passage of time. */
    void advanceDownload(@Nullable TransferMessage message) {
        if (download.isDone()) {
            if (download.state() == Future.State.SUCCESS && isRepeatDue()) {
                // Verifying a large copy outlasts the donor's idle timeout, which would release the log that follows
                // it.
                sendFinished(download.resultNow().getManifest());
            }
            return;
        }
        try {
            if (acceptMessage(message)) {
                lastProgressNanos = context.ticker().read();
            }
            sendRequests();
        } catch (UncheckedIOException | TimeoutException failure) {
            download.completeExceptionally(failure);
        }
    }

    private boolean acceptMessage(@Nullable TransferMessage message) {
        if (downloader != null) {
            return message instanceof TransferMessage.Chunk chunk && downloader.acceptChunk(chunk);
        }
        if (!(message instanceof Manifest manifest) || manifest.donorId() != donorId) {
            return false;
        }
        if (manifest.seqno() <= localSeqno) {
            // The donor still offers the checkpoint of an earlier transfer.
            sendFinished(manifest);
            return false;
        }
        downloader = new ChunkDownloader(
                context, manifest, new IncomingCheckpoint(directory, manifest, context.workerExecutor()));
        return true;
    }

    private void sendRequests() throws TimeoutException {
        long nowNanos = context.ticker().read();
        if (downloader != null && downloader.isComplete()) {
            download.complete(downloader);
        } else if (nowNanos - lastProgressNanos > getDonorTimeoutNanos()) {
            throw new TimeoutException(
                    "no progress for " + TimeUnit.NANOSECONDS.toSeconds(nowNanos - lastProgressNanos) + " s");
        } else if (downloader != null) {
            downloader.sendRequests();
        } else if (isRepeatDue()) {
            requestManifest();
        }
    }

    private long getDonorTimeoutNanos() {
        boolean worthWaiting = getProgress().receivedBytes() > MAX_DISCARDED_BYTES
                || context.group().getStatus().members().stream()
                        .anyMatch(status -> status.member().id() == donorId && status.reachable());
        return worthWaiting ? DONOR_TIMEOUT_NANOS : UNREACHABLE_DONOR_TIMEOUT_NANOS;
    }

    private boolean isRepeatDue() {
        return context.ticker().read() - lastMessageNanos > REPEAT_INTERVAL_NANOS;
    }

    private void requestManifest() {
        lastMessageNanos = context.ticker().read();
        new TransferMessage.ManifestRequest().sendTo(context.group(), donorId);
    }

    private void sendFinished(Manifest manifest) {
        lastMessageNanos = context.ticker().read();
        new TransferMessage.Finished(manifest.checkpointId()).sendTo(context.group(), donorId);
    }
}
