package io.blipdb.group.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.format.LogPosition;
import io.blipdb.group.state.Witness;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappedWitnessTest {
    private static final Witness.State CONFIRMED_STATE =
            new Witness.State(1, 9, 2, new LogPosition(3, 4), new LogPosition(3, 2), 6);

    @Test
    void nextProcessReadsTheLastStateFromEitherSlot(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("witness");
        Witness witness = new MappedWitness(file, 7);
        assertThat(witness.readState()).isNull();
        for (int index = 0; index < 3; index++) {
            var state = new Witness.State(1, index, 2, new LogPosition(3, index), new LogPosition(4, 5), 6);
            witness.writeState(state);

            assertThat(new MappedWitness(file, 7).readState()).isEqualTo(state);
        }
    }

    @Test
    void stateOfAnotherAttachmentKeepsItsPositionsAndConfirmsNothing(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("witness");
        new MappedWitness(file, 7).writeState(CONFIRMED_STATE);

        for (int startCount = 0; startCount < 2; startCount++) {
            assertThat(new MappedWitness(file, 8).readState())
                    .isEqualTo(new Witness.State(1, 0, 2, new LogPosition(3, 4), new LogPosition(3, 2), 0));
        }
    }

    @Test
    void stateOfAnEarlierReleaseStaysConfirmed(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("witness");
        new MappedWitness(file, 7).writeState(CONFIRMED_STATE);
        MappedWitness.forgetAttachment(file);

        assertThat(new MappedWitness(file, 8).readState()).isEqualTo(CONFIRMED_STATE);
    }

    @ParameterizedTest
    @ValueSource(longs = {MappedWitness.UNKNOWN_ATTACHMENT, 8})
    void stateOfAVolumeWithoutAnIdKeepsItsPositionsAndConfirmsNothing(long nextAttachmentId, @TempDir Path directory)
            throws IOException {
        Path file = directory.resolve("witness");
        new MappedWitness(file, MappedWitness.UNKNOWN_ATTACHMENT).writeState(CONFIRMED_STATE);

        assertThat(new MappedWitness(file, nextAttachmentId).readState())
                .isEqualTo(new Witness.State(1, 0, 2, new LogPosition(3, 4), new LogPosition(3, 2), 0));
    }
}
