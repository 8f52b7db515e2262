package io.blipdb.distribution;

import static com.google.common.collect.MoreCollectors.onlyElement;

import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Path;

final class ReleaseFiles {
    private ReleaseFiles() {}

    /** Runs {@code scripts/package}, and returns the printed path that ends with {@code extension}. */
    static Path buildFile(Path outputDirectory, String extension) throws IOException {
        Path script = Path.of(System.getProperty("blipdb.home"), "scripts", "package");
        return Path.of(SystemCommands.runCommand(script, outputDirectory)
                .lines()
                .filter(line -> line.startsWith("/") && line.endsWith(extension))
                .collect(onlyElement()));
    }
}
