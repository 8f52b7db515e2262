package io.blipdb.replication.transfer;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Directories;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves checkpoints to joiners. A failure ends only the joiner's session, and the joiner tries another donor. */
final class SnapshotDonor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDonor.class);

    private final TransferContext context;
    private final Path directory;
    private final Map<Integer, DonorSession> sessions = new TreeMap<>();

    SnapshotDonor(TransferContext context) {
        this.context = context;
        this.directory = context.directory().resolve("outgoing");
        Directories.deleteRecursively(directory);
    }

    void handleManifestRequest(int joinerId) {
        DonorSession existing = sessions.get(joinerId);
        if (existing != null && !existing.isFinished()) {
            existing.sendManifest();
            return;
        }
        closeSession(joinerId);
        var session = new DonorSession(context, joinerId, directory);
        sessions.put(joinerId, session);
        context.flushRequester()
                .get()
                .thenRunAsync(() -> executeInSession(joinerId, _ -> session.createCheckpoint()), context.executor());
    }

    void executeInSession(int joinerId, Consumer<DonorSession> action) {
        DonorSession session = sessions.get(joinerId);
        try {
            if (session != null) {
                action.accept(session);
            }
        } catch (RuntimeException failure) {
            LOGGER.warn("Stopped sending a full copy to member {}: {}", joinerId, failure.toString());
            closeSession(joinerId);
        }
    }

    void onTick() {
        for (int joinerId : List.copyOf(sessions.keySet())) {
            if (requireNonNull(sessions.get(joinerId)).checkExpired()) {
                closeSession(joinerId);
            }
        }
    }

    private void closeSession(int joinerId) {
        DonorSession session = sessions.remove(joinerId);
        if (session != null) {
            session.close();
        }
    }
}
