package io.blipdb.server.archive;

import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Keeps the {@link ArchiveCoverage} across restarts, since the archiving members may then be down. */
record CoverageFile(Path dataDirectory) {
    record Content(long clusterId, long coveredSeqno, Set<Integer> archiverIds) {}

    Optional<Content> readContent() throws IOException {
        try {
            return Files.exists(getFile())
                    ? Optional.of(JsonMapper.shared().readValue(Files.readAllBytes(getFile()), Content.class))
                    : Optional.empty();
        } catch (JacksonException e) {
            throw new IOException(getFile() + " is damaged; delete it, and the other members restore it", e);
        }
    }

    void writeContent(Content content) throws IOException {
        DurableFiles.writeFile(getFile(), JsonMapper.shared().writeValueAsString(content));
    }

    private Path getFile() {
        return dataDirectory.resolve("archive-coverage");
    }
}
