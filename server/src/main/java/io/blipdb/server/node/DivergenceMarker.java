package io.blipdb.server.node;

import com.google.common.base.Throwables;
import io.blipdb.group.DivergenceException;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file in the data directory that keeps a diverged node out of service, also when a supervisor restarts it. */
record DivergenceMarker(Path dataDirectory) {
    /** Stores the marker if {@code failure} is a divergence, and returns the failure to report. */
    Throwable recordFailure(Throwable failure) {
        if (!(Throwables.getRootCause(failure) instanceof DivergenceException divergence)) {
            return failure;
        }
        IOException refusal = createRefusal(String.valueOf(divergence.getMessage()));
        refusal.addSuppressed(failure);
        try {
            // An empty marker also fits on a full volume.
            DurableFiles.writeFile(getFile(), "");
            DurableFiles.writeFile(getFile(), divergence.getMessage() + "\n");
        } catch (IOException e) {
            refusal.addSuppressed(e);
        }
        return refusal;
    }

    void checkAbsent() throws IOException {
        if (Files.exists(getFile())) {
            throw createRefusal(Files.readString(getFile()).strip());
        }
    }

    void delete() throws IOException {
        DurableFiles.deletePath(getFile());
    }

    private Path getFile() {
        return dataDirectory.resolve("diverged");
    }

    private IOException createRefusal(String cause) {
        return new IOException("this node has diverged from the cluster (" + cause + "); move " + dataDirectory
                + " away, keep it, and start the node with an empty one");
    }
}
