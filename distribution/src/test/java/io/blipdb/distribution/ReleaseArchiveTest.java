package io.blipdb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveTest {
    private static Path archive;

    @BeforeAll
    static void buildArchive(@TempDir Path directory) throws IOException {
        archive = ReleaseFiles.buildFile(directory, ".tar.gz");
    }

    @Test
    void archiveRunsTheDemoOutsideTheCheckoutOnItsOwnRuntime(@TempDir Path directory) throws IOException {
        assertThat(Files.size(archive)).isLessThan(90_000_000);
        Path installation = Files.createDirectory(directory.resolve("path with spaces"));
        extractArchive(installation);

        assertThat(MarkdownLinks.findDeadLinks(installation)).isEmpty();
        Path logDirectory = Files.createDirectory(directory.resolve("logs"));
        String logOption = "BLIPDB_JAVA_OPTIONS=-Xlog:library:file=" + logDirectory.resolve("%p.log");
        assertThat(SystemCommands.runCommand("env", logOption, installation.resolve("blipdb"), "demo"))
                .contains(" 0 view changes", " 0 failed requests", "no seat sold twice");
        assertThat(SystemCommands.runCommand("grep", "-rhoP", "Loaded library \\K/[^,]+", logDirectory)
                        .lines())
                .as("the native libraries, which a temporary directory with noexec could not provide")
                .anyMatch(library -> library.contains("rocksdb"))
                .anyMatch(library -> library.contains("epoll"))
                .allMatch(library -> Path.of(library).startsWith(installation));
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

    @Test
    void archiveIgnoresTheJarsOfAnEarlierInstallation(@TempDir Path installation) throws IOException {
        Path oldJar = Files.createDirectory(installation.resolve("lib")).resolve("blipdb-distribution-0.1.0.jar");
        try (var jar = new ZipOutputStream(Files.newOutputStream(oldJar))) {
            jar.putNextEntry(new ZipEntry("io/blipdb/distribution/Main.class"));
        }

        extractArchive(installation);

        assertThat(SystemCommands.runCommand(installation.resolve("blipdb"), "--help"))
                .contains("backup");
    }

    private static void extractArchive(Path installation) throws IOException {
        SystemCommands.runCommand(
                "tar", "--extract", "--strip-components=1", "--directory", installation, "--file", archive);
    }
}
