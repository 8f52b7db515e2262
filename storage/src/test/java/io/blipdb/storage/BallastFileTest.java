package io.blipdb.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class BallastFileTest {
    private static final long MIB = 1 << 20;

    @TempDir
    Path directory;

    @Test
    void fileGrowsWithTheRecoveryPointUpToHalfOfTheHeadroom() {
        assertThat(adjustBallast(0, 100)).hasSize(4 * MIB);
        assertThat(adjustBallast(2, 96)).hasSize(10 * MIB);
        assertThat(adjustBallast(8, 20)).hasSize(15 * MIB);
        assertThat(adjustBallast(8, 15)).hasSize(15 * MIB);
        assertThat(adjustBallast(8, -5)).hasSize(15 * MIB);
    }

    @Test
    void failedAllocationIsRepeated() throws IOException {
        Files.createFile(directory.resolve("ballast"));

        assertThat(adjustBallast(0, 100)).hasSize(4 * MIB);
    }

    private Path adjustBallast(long recoveryPointMib, long headroomMib) {
        long freeBytes = (headroomMib + 32 + 3 * recoveryPointMib) * MIB;
        new BallastFile(directory)
                .adjustTo(new DiskSpace(
                        128 * MIB, 0, freeBytes, 0, recoveryPointMib * MIB, 0, 0, false, false, DiskSpace.State.AMPLE));
        return directory.resolve("ballast");
    }
}
