package io.blipdb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkdownLinksTest {
    @Test
    void missingFilesAndHeadingsAreReported(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("page.md"), """
                # Old, `empty` disks
                [a](#old-empty-disks) [b](page.md) [c](https://example.com) `[d](code.md)`
                [e](missing.md) [f](page.md#missing)
                """);

        assertThat(MarkdownLinks.findDeadLinks(directory))
                .containsExactly("page.md: ](missing.md)", "page.md: ](page.md#missing)");
    }
}
