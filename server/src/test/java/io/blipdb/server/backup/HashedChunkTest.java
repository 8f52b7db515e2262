package io.blipdb.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashedChunkTest {
    @Test
    void chunkIsReadUnlessItHasChangedSinceItsDigest(@TempDir Path directory) throws IOException {
        byte[] content = new byte[HashedChunk.MAX_BYTES + 200_001];
        new Random(1).nextBytes(content);
        byte[] tail = Arrays.copyOfRange(content, HashedChunk.MAX_BYTES, content.length);
        Path file = Files.write(directory.resolve("1.sst"), content);
        try (BackupFiles files = BackupFiles.openFiles(directory)) {
            HashedChunk chunk = HashedChunk.hashFiles(files).get("1.sst").getLast();
            assertThat(chunk.sha256())
                    .isEqualTo(Hashing.sha256().hashBytes(tail).toString());
            assertThat(chunk.readContent(files)).isEqualTo(tail);

            content[content.length - 1] ^= 1;
            Files.write(file, content);

            assertThatThrownBy(() -> chunk.readContent(files)).hasMessageContaining("two reads of 1.sst differ");
        }
    }
}
