package io.blipdb.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.DivergenceException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DivergenceMarkerTest {
    @TempDir
    Path directory;

    @Test
    void onlyADivergenceRefusesLaterStarts() throws IOException {
        DivergenceMarker marker = new DivergenceMarker(directory);
        IOException diskFailure = new IOException("No space left on device");
        assertThat(marker.recordFailure(diskFailure)).isSameAs(diskFailure);
        marker.checkAbsent();

        assertThat(marker.recordFailure(new RuntimeException(new DivergenceException("verdicts differ"))))
                .hasMessageContainingAll("verdicts differ", "with an empty one");

        assertThatThrownBy(new DivergenceMarker(directory)::checkAbsent).hasMessageContaining("verdicts differ");
    }
}
