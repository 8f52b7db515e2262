package io.blipdb.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingFilesTest {
    @Test
    void rotationKeepsTheNewestLinesWithinTheBudgetAcrossRestarts(@TempDir Path directory) throws IOException {
        Path otherFile = Files.writeString(directory.resolve("failed-logins-0000000000000001.jsonl"), "other");
        List<String> lines = new ArrayList<>();
        for (int restart = 0; restart < 3; restart++) {
            try (var files = new RotatingFiles(directory, "logins", 800, false)) {
                for (int index = 0; index < 55; index++) {
                    lines.add("%09d".formatted(lines.size()));
                    files.appendLine((lines.getLast() + "\n").getBytes(US_ASCII));
                }
            }
        }

        Files.delete(otherFile);
        List<String> keptLines = new ArrayList<>();
        for (Path file : Directories.listEntries(directory).stream().sorted().toList()) {
            keptLines.addAll(Files.readAllLines(file));
        }
        assertThat(keptLines)
                .hasSizeBetween(60, 80)
                .isEqualTo(lines.subList(lines.size() - keptLines.size(), lines.size()));
    }

    @Test
    void nameOfAShippedFileIsNotUsedAgainAfterARestart(@TempDir Path directory, @TempDir Path shipped)
            throws IOException {
        for (int restart = 0; restart < 2; restart++) {
            Path file = writeFile(directory);
            Files.move(file, shipped.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }

        assertThat(Directories.listEntries(shipped)).hasSize(2);
    }

    /** A dangling link acts like a file that is moved right after the listing. */
    @Test
    void fileThatVanishesDuringARotationFailsNoWrite(@TempDir Path directory) throws IOException {
        Path file = writeFile(directory);
        Files.delete(file);
        Files.createSymbolicLink(file, directory.resolve("absent"));

        assertThat(writeFile(directory)).hasContent("line");
    }

    @Test
    void lineThatNeedsNoReserveUsesNoneAndASyncReplacesADeletedOne(@TempDir Path directory) throws IOException {
        try (var files = new RotatingFiles(directory, "changes", 800, true)) {
            files.reserveSpace();
            List<Path> reserves = Directories.listEntries(directory);
            Files.delete(reserves.getFirst());

            files.appendLine("line\n".getBytes(US_ASCII));
            assertThat(Directories.listEntries(directory)).hasSameSizeAs(reserves);
            files.syncLines();

            assertThat(reserves).allSatisfy(reserve -> assertThat(reserve).isEmptyFile());
        }
    }

    private static Path writeFile(Path directory) throws IOException {
        try (var files = new RotatingFiles(directory, "logins", 800, false)) {
            files.appendLine("line\n".getBytes(US_ASCII));
        }
        return Collections.max(Directories.listEntries(directory));
    }
}
