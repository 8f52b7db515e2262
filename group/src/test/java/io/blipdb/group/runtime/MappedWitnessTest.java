package io.blipdb.group.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.state.Witness;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedWitnessTest {
    @Test
    void nextProcessReadsTheLastStateFromEitherSlot(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("witness");
        Witness witness = new MappedWitness(file);
        assertThat(witness.readState()).isNull();
        for (int index = 0; index < 3; index++) {
            var state = new Witness.State(1, index, 2, new LogPosition(3, index), new LogPosition(4, 5), 6);
            witness.writeState(state);

            assertThat(new MappedWitness(file).readState()).isEqualTo(state);
        }
    }
}
