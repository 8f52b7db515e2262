package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node which schema changes it was executing when it ran out of heap. An empty file exists during each execution,
 * and the JVM creates the {@linkplain #getOutOfMemoryFile out-of-memory file} before it exits. No file is synced, since it
 * only has to outlast the process.
 */
public final class ExecutionMarkers {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExecutionMarkers.class);
    private static final String RUNNING_PREFIX = "running-change_";
    private static final String CRASHED_PREFIX = "crashed-change_";

    /** An execution of the group {@code groupId}. {@code id} distinguishes it from those of all nodes. */
    record Execution(int groupId, long id) {}

    private final @Nullable Path directory;

    /** Processes the files that the previous process has left in {@code directory}. If that is null, nothing is recorded. */
    public ExecutionMarkers(@Nullable Path directory) {
        this.directory = directory;
        if (directory != null) {
            try {
                classifyPreviousExecutions(getOutOfMemoryFile(directory));
            } catch (IOException failure) {
                LOGGER.warn("Cannot update the markers of schema changes in {}: {}", directory, failure.toString());
            }
        }
    }

    public static Path getOutOfMemoryFile(Path directory) {
        return directory.resolve("out-of-memory");
    }

    /** Calls {@code work}, which executes the group {@code groupId}. It does so also if the disk has no space for the marker. */
    public <T> T callWithMarker(int groupId, Supplier<T> work) {
        if (directory == null) {
            return work.get();
        }
        Path marker = resolveMarker(
                directory,
                RUNNING_PREFIX,
                new Execution(groupId, ThreadLocalRandom.current().nextLong(Long.MAX_VALUE)));
        try {
            Files.createFile(marker);
        } catch (IOException failure) {
            LOGGER.warn("Cannot create {}: {}", marker, failure.toString());
        }
        boolean isOutOfMemory = false;
        try {
            return work.get();
        } catch (OutOfMemoryError error) {
            // While one thread ends the JVM, the allocations of others throw.
            isOutOfMemory = true;
            throw error;
        } finally {
            if (!isOutOfMemory) {
                deleteMarker(marker);
            }
        }
    }

    /** Returns the executions during which an earlier process ran out of heap, until {@link #removeCrash} is called. */
    List<Execution> listCrashes() {
        return listExecutions(CRASHED_PREFIX);
    }

    void removeCrash(Execution execution) {
        if (directory != null) {
            deleteMarker(resolveMarker(directory, CRASHED_PREFIX, execution));
        }
    }

    private void classifyPreviousExecutions(Path outOfMemoryFile) throws IOException {
        Path parent = requireNonNull(directory);
        for (Execution execution : listExecutions(RUNNING_PREFIX)) {
            Path marker = resolveMarker(parent, RUNNING_PREFIX, execution);
            if (Files.exists(outOfMemoryFile)) {
                Files.move(marker, resolveMarker(parent, CRASHED_PREFIX, execution));
            } else {
                Files.delete(marker);
            }
        }
        Files.deleteIfExists(outOfMemoryFile);
    }

    private List<Execution> listExecutions(String prefix) {
        List<Execution> executions = new ArrayList<>();
        if (directory != null) {
            try (DirectoryStream<Path> markers = Files.newDirectoryStream(directory, prefix + "*_*")) {
                for (Path marker : markers) {
                    List<String> parts =
                            Splitter.on('_').splitToList(marker.getFileName().toString());
                    executions.add(new Execution(Integer.parseInt(parts.get(1)), Long.parseLong(parts.get(2))));
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return executions;
    }

    private static Path resolveMarker(Path parent, String prefix, Execution execution) {
        return parent.resolve(prefix + execution.groupId() + "_" + execution.id());
    }

    private static void deleteMarker(Path marker) {
        try {
            Files.deleteIfExists(marker);
        } catch (IOException failure) {
            LOGGER.warn("Cannot delete {}: {}", marker, failure.toString());
        }
    }
}
