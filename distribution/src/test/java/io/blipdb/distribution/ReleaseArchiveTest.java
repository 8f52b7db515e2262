package io.blipdb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveTest {
    @Test
    void archiveRunsTheDemoOutsideTheCheckoutOnItsOwnRuntime(@TempDir Path directory) throws IOException {
        String output =
                SystemCommands.runCommand(Path.of(System.getProperty("blipdb.home"), "scripts", "package"), directory);
        Path archive = Path.of(output.lines().toList().getLast());
        assertThat(Files.size(archive)).isLessThan(90_000_000);
        Path installation = Files.createDirectory(directory.resolve("path with spaces"));
        SystemCommands.runCommand(
                "tar", "--extract", "--strip-components=1", "--directory", installation, "--file", archive);

        assertThat(MarkdownLinks.findDeadLinks(installation)).isEmpty();
        assertThat(SystemCommands.runCommand(installation.resolve("blipdb"), "demo"))
                .contains(" 0 view changes", " 0 failed requests", "no seat sold twice");
        for (String command : List.of("node", "router")) {
            assertThat(SystemCommands.runCommand(
                            "env",
                            "BLIPDB_JAVA_OPTIONS=-XshowSettings:properties",
                            installation.resolve("blipdb"),
                            command,
                            "--help"))
                    .contains("blipdb-server-")
                    .doesNotContain("blipdb-testkit-", "blipdb-bench-", "jimfs-");
        }
    }
}
