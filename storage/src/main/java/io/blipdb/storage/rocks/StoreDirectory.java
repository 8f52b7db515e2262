package io.blipdb.storage.rocks;

import io.blipdb.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The layout of a store's directory: {@code generation-N}, and optionally {@code staging} and {@code corrupt}. */
final class StoreDirectory {
    private static final String GENERATION_PREFIX = "generation-";

    private final Path root;
    private long latestNumber;

    StoreDirectory(Path root) {
        this.root = root;
        Directories.createDirectories(root);
    }

    /** Returns the generations under {@code root}, oldest first. */
    static List<Path> listGenerations(Path root) {
        if (Files.notExists(root)) {
            return List.of();
        }
        return Directories.listEntries(root).stream()
                .filter(path -> path.getFileName().toString().matches(GENERATION_PREFIX + "\\d{10}"))
                .toList();
    }

    /** Returns the latest generation, and deletes the earlier ones that a crash has left. */
    Optional<Path> recoverLatestGeneration() {
        List<Path> generations = listGenerations(root);
        if (generations.isEmpty()) {
            return Optional.empty();
        }
        generations.subList(0, generations.size() - 1).forEach(Directories::deleteRecursively);
        Path latest = generations.getLast();
        latestNumber = Long.parseLong(latest.getFileName().toString().substring(GENERATION_PREFIX.length()));
        return Optional.of(latest);
    }

    Path prepareStagingDirectory() {
        Path staging = root.resolve("staging");
        Directories.deleteRecursively(staging);
        return staging;
    }

    Path addGeneration(Path source) {
        Path generation = root.resolve(String.format(Locale.ROOT, "%s%010d", GENERATION_PREFIX, ++latestNumber));
        Directories.moveDurably(source, generation);
        return generation;
    }

    /** Keeps a corrupt generation for the operator, since it may be the only copy of some data. */
    Path quarantineGeneration(Path generation) {
        Path parent = root.resolve("corrupt");
        Directories.createDirectories(parent);
        return Directories.executeUnchecked(() -> Files.move(
                generation, Files.createTempDirectory(parent, GENERATION_PREFIX), StandardCopyOption.ATOMIC_MOVE));
    }
}
