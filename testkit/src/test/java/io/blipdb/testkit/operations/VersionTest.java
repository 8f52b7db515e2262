package io.blipdb.testkit.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class VersionTest {
    @Test
    void launcherPrintsTheNewestReleaseOfTheChangelog() throws Exception {
        String heading = Files.readAllLines(Operator.HOME.resolve("CHANGELOG.md")).stream()
                .filter(line -> line.startsWith("## "))
                .findFirst()
                .orElseThrow();

        assertThat(Operator.runBlipDb(0, "--version")).endsWith(heading.replace("##", "BlipDB") + "\n");
    }
}
