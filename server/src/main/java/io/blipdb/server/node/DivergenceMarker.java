package io.blipdb.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Throwables;
import io.blipdb.group.DivergenceException;
import java.io.IOException;
import java.nio.channels.FileChannel;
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
        try (FileChannel directory = FileChannel.open(dataDirectory, READ)) {
            Files.writeString(getFile(), divergence.getMessage() + "\n", CREATE, WRITE, SYNC);
            directory.force(true);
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
        Files.deleteIfExists(getFile());
    }

    private Path getFile() {
        return dataDirectory.resolve("diverged");
    }

    private IOException createRefusal(String cause) {
        return new IOException("this node has diverged from the cluster (" + cause + "); move " + dataDirectory
                + " away, keep it, and start the node with an empty one");
    }
}
