package io.blipdb.replication.fullcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.replication.metrics.Counter;
import io.blipdb.storage.Directories;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both roles of one node in full copies. Except for the getters, it runs on the context's executor. */
public final class FullCopyService {
    private static final Logger LOGGER = LoggerFactory.getLogger(FullCopyService.class);

    /** Keeps a persistent fault, such as a full disk, from restarting transfers in a tight loop. */
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Retry(DeliveryPosition position, long failureNanos) {}

    private final FullCopyContext context;
    private final Donor donor;
    private final Path incomingDirectory;
    private final Stopwatch donorWait;

    /** Every donor is tried before one is tried again. */
    private final Set<Integer> failedDonorIds = new HashSet<>();

    private @Nullable Retry retry;
    private long lastInterruptionBytes;
    private boolean incomingFilesPossible = true;
    private volatile @Nullable JoinAttempt attempt;
    private volatile FullCopyProgress progress = FullCopyProgress.NONE;

    public FullCopyService(FullCopyContext context) {
        this.context = context;
        this.donor = new Donor(context);
        this.donorWait = Stopwatch.createUnstarted(context.ticker());
        this.incomingDirectory = context.directory().resolve("incoming");
    }

    public boolean isReceiving() {
        return attempt != null;
    }

    public FullCopyProgress getProgress() {
        return progress;
    }

    /** Replaces the store, which is durable at {@code position}, and then lets the group resume delivery. */
    public void receiveFullCopy(List<Integer> donorIds, DeliveryPosition position) {
        if (failedDonorIds.containsAll(donorIds)) {
            failedDonorIds.removeAll(donorIds);
        }
        Optional<Manifest> interrupted = IncomingCheckpoint.readManifest(incomingDirectory)
                .filter(manifest -> !failedDonorIds.contains(manifest.donorId()));
        if (interrupted.isEmpty()) {
            startAttempt(Iterables.find(donorIds, id -> !failedDonorIds.contains(id)), position, 0);
            return;
        }
        int donorId = interrupted.get().donorId();
        long resumableBytes = IncomingCheckpoint.measureCompleteBytes(incomingDirectory, interrupted.get());
        if (donorIds.contains(donorId)) {
            startAttempt(donorId, position, resumableBytes);
        } else {
            waitForDonor(donorId, position, resumableBytes);
        }
    }

    public void handleMessage(int senderId, byte[] payload) {
        FullCopyMessage message = FullCopyMessage.decode(payload);
        switch (message) {
            case FullCopyMessage.ManifestRequest _ -> donor.handleManifestRequest(senderId);
            case FullCopyMessage.ChunkRequest request -> donor.handleChunkRequest(senderId, request);
            case FullCopyMessage.Finished(long checkpointId) ->
                donor.executeInSession(senderId, session -> session.finishCheckpoint(checkpointId));
            case Manifest _,
                    FullCopyMessage.Chunk _,
                    FullCopyMessage.UnknownCheckpoint _,
                    FullCopyMessage.Refusal _ -> {
                JoinAttempt current = attempt;
                if (current != null && current.getDonorId() == senderId) {
                    advanceAttempt(message);
                }
            }
        }
    }

    public void onTick() {
        donor.onTick();
        advanceAttempt(null);
        if (incomingFilesPossible
                && attempt == null
                && retry == null
                && context.group().getStatus().primary()) {
            // The node has caught up without finishing an interrupted transfer.
            incomingFilesPossible = false;
            Directories.deleteRecursively(incomingDirectory);
        }
        if (retry != null && context.ticker().read() - retry.failureNanos() > RETRY_DELAY_NANOS) {
            context.group().installFullCopy(retry.position());
            retry = null;
        }
    }

    /** After a restart, peers come into contact in any order, and another donor would discard the received files. */
    private void waitForDonor(int donorId, DeliveryPosition position, long resumableBytes) {
        Duration timeout =
                DonorTimeout.computeTimeout(context.group().getStatus().members(), donorId, resumableBytes);
        if (!donorWait.isRunning()) {
            donorWait.start();
            LOGGER.info(
                    "Waiting up to {} s for {}, which has sent {} MiB of a full copy",
                    timeout.toSeconds(),
                    context.getMemberName(donorId),
                    resumableBytes >> 20);
        } else if (donorWait.elapsed().compareTo(timeout) > 0) {
            failedDonorIds.add(donorId);
        }
        retry = new Retry(position, context.ticker().read());
    }

    private void startAttempt(int donorId, DeliveryPosition position, long resumableBytes) {
        donorWait.reset();
        LOGGER.info(
                "No peer's log reaches back to seqno {}; requesting a full copy from {}",
                position.seqno(),
                context.getMemberName(donorId));
        var started = new JoinAttempt(context, donorId, position.seqno(), incomingDirectory, resumableBytes);
        attempt = started;
        incomingFilesPossible = true;
        started.start()
                .whenCompleteAsync(
                        (installed, failure) -> {
                            attempt = null;
                            if (failure == null) {
                                resumeDelivery(requireNonNull(installed));
                            } else {
                                recordFailure(started, Throwables.getRootCause(failure));
                                retry = new Retry(position, context.ticker().read());
                            }
                        },
                        context.executor());
    }

    private void advanceAttempt(@Nullable FullCopyMessage message) {
        JoinAttempt current = attempt;
        if (current != null) {
            current.advanceDownload(message);
            progress = current.getProgress();
        }
    }

    private void recordFailure(JoinAttempt failed, Throwable cause) {
        // The message of a FileSystemException is only the path; its class names the cause.
        LOGGER.warn(
                "The full copy from {} failed: {}",
                context.getMemberName(failed.getDonorId()),
                cause instanceof FileSystemException ? cause.toString() : cause.getMessage());
        if (failed.hasLocalWriteFailed()) {
            return;
        }
        // Requiring progress keeps a donor that fails at the same file each time from being asked forever.
        long receivedBytes = failed.getProgress().receivedBytes();
        if (!(cause instanceof JoinAttempt.CheckpointLostException) || receivedBytes <= lastInterruptionBytes) {
            failedDonorIds.add(failed.getDonorId());
        }
        lastInterruptionBytes = failedDonorIds.contains(failed.getDonorId()) ? 0 : receivedBytes;
    }

    private void resumeDelivery(DeliveryPosition installed) {
        LOGGER.info("Installed a full copy at seqno {}", installed.seqno());
        failedDonorIds.clear();
        lastInterruptionBytes = 0;
        context.counters().increment(Counter.SNAPSHOTS_RECEIVED);
        context.group().installFullCopy(installed);
    }
}
