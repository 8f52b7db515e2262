package io.blipdb.replication.fullcopy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.blipdb.storage.Directories;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves checkpoints to joiners. A failure ends only the joiner's session, and the joiner tries another donor. */
final class Donor {
    private static final Logger LOGGER = LoggerFactory.getLogger(Donor.class);

    /**
     * The pinned log and the checkpoint's links grow with the load, and must not stop the donor by filling its disk.
     */
    private static final long MIN_FREE_BYTES = 1L << 30;

    private final FullCopyContext context;
    private final Path directory;
    private final Supplier<FileStore> volume;
    private final Map<Integer, DonorSession> sessions = new TreeMap<>();

    Donor(FullCopyContext context) {
        this.context = context;
        this.directory = context.directory().resolve("outgoing");
        this.volume = Suppliers.memoize(
                () -> Directories.executeUnchecked(() -> Files.getFileStore(Files.createDirectories(directory))));
        Directories.deleteRecursively(directory);
    }

    void handleManifestRequest(int joinerId) {
        DonorSession existing = sessions.get(joinerId);
        if (existing != null && !existing.isFinished()) {
            existing.sendManifest();
            return;
        }
        closeSession(joinerId);
        if (isDiskNearlyFull()) {
            new FullCopyMessage.Refusal("its disk is nearly full").sendTo(context.group(), joinerId);
            return;
        }
        var session = new DonorSession(context, joinerId, directory);
        sessions.put(joinerId, session);
        context.flushRequester()
                .get()
                .thenRunAsync(() -> executeInSession(joinerId, _ -> session.createCheckpoint()), context.executor());
    }

    void handleChunkRequest(int joinerId, FullCopyMessage.ChunkRequest request) {
        DonorSession session = sessions.get(joinerId);
        if (session != null && session.hasCheckpoint(request.checkpointId())) {
            executeInSession(joinerId, _ -> session.sendChunk(request));
        } else {
            new FullCopyMessage.UnknownCheckpoint(request.checkpointId()).sendTo(context.group(), joinerId);
        }
    }

    void executeInSession(int joinerId, Consumer<DonorSession> action) {
        DonorSession session = sessions.get(joinerId);
        try {
            if (session != null) {
                action.accept(session);
            }
        } catch (RuntimeException failure) {
            LOGGER.warn("Stopped sending a full copy to {}: {}", context.getMemberName(joinerId), failure.toString());
            closeSession(joinerId);
        }
    }

    void onTick() {
        for (int joinerId : List.copyOf(sessions.keySet())) {
            if (isDiskNearlyFull()) {
                LOGGER.warn(
                        "Stopped the full copy for {}, because the local disk is nearly full",
                        context.getMemberName(joinerId));
                closeSession(joinerId);
            } else if (requireNonNull(sessions.get(joinerId)).checkExpired()) {
                closeSession(joinerId);
            }
        }
    }

    private boolean isDiskNearlyFull() {
        return Directories.executeUnchecked(() -> volume.get().getUsableSpace()
                < Math.min(MIN_FREE_BYTES, volume.get().getTotalSpace() / 20));
    }

    private void closeSession(int joinerId) {
        DonorSession session = sessions.remove(joinerId);
        if (session != null) {
            session.close();
        }
    }
}
