package io.blipdb.group.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.log.LogRecovery.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LogCrashTest {
    /** The content of a log: the epochs of the entries from {@code firstSeqno}, and the length of the metadata. */
    private record State(long firstSeqno, List<Long> epochs, int metadataLength) {}

    @Property(tries = 300, seed = "1")
    void crashKeepsAPrefixOfTheMutationsThatIncludesEverySyncedOne(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        CrashingLogDirectory directory = new CrashingLogDirectory();
        List<State> allowedStates = List.of(new State(1, List.of(), 0));
        for (int crashIndex = 0; crashIndex < 8; crashIndex++) {
            crashDuringRecovery(directory, random);
            LogFixture fixture = new LogFixture(directory);
            LogRecovery recovery = fixture.log.getRecovery();
            State recovered = new State(fixture.log.getFirstSeqno(), fixture.readEpochs(), recovery.metadata().length);

            assertThat(recovered).isIn(allowedStates);
            assertThat(recovery.verdict()).isEqualTo(recovered.metadataLength() == 0 ? Verdict.EMPTY : Verdict.INTACT);

            directory.failAfter(random.nextInt(80));
            allowedStates = mutateUntilFailure(fixture, recovered, random);
            if (random.nextBoolean()) {
                directory.losePower(random);
            }
        }
    }

    /** A kill leaves one manifest copy unsynced, and power is lost while the next start overwrites the other. */
    @Example
    void powerLossDuringRecoveryFromAKillKeepsAManifest() throws IOException {
        crashKeepsAPrefixOfTheMutationsThatIncludesEverySyncedOne(-3185);
    }

    @Property(tries = 300, seed = "1")
    void crashWhileSegmentsAreRecycledKeepsTheRetainedEntries(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        CrashingLogDirectory directory = new CrashingLogDirectory();
        long syncedSeqno = 0;
        long retainedSeqno = 1;
        for (int epoch = 1; epoch < 6; epoch++) {
            LogFixture fixture = new LogFixture(directory, new LogOptions(1024, 2048, 0));
            assertThat(fixture.log.getRecovery().verdict()).isNotEqualTo(Verdict.DAMAGED);
            assertThat(fixture.log.getFirstSeqno()).isLessThanOrEqualTo(retainedSeqno);
            assertThat(fixture.log.getFirstSeqno() + fixture.readEpochs().size())
                    .isGreaterThan(syncedSeqno);

            directory.failAfter(random.nextInt(200));
            while (fixture.failures.isEmpty()) {
                syncedSeqno = fixture.log.getLastSeqno();
                retainedSeqno = Math.max(1, syncedSeqno - 10);
                fixture.log.retainFrom(retainedSeqno);
                fixture.appendEntries(random.nextInt(1, 6), epoch);
                fixture.syncLog();
            }
            crashDuringRecovery(directory, random);
        }
    }

    @Property(tries = 500, seed = "1")
    void corruptionIsReportedOrHarmless(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        CrashingLogDirectory directory = new CrashingLogDirectory();
        LogFixture original = new LogFixture(directory);
        original.log.writeMetadata(new byte[] {7});
        original.commitEntries(50, 1);
        List<byte[]> files = directory.listFiles().stream()
                .map(directory::getContent)
                .filter(content -> content.length > 0)
                .toList();
        byte[] content = files.get(random.nextInt(files.size()));
        content[random.nextInt(content.length)] ^= (byte) random.nextInt(1, 256);

        LogFixture reopened = new LogFixture(directory);

        assertThat(reopened.log.getRecovery().verdict())
                .isEqualTo(reopened.readEpochs().size() == 50 ? Verdict.INTACT : Verdict.DAMAGED);
        assertThat(reopened.log.getRecovery().metadata()).containsExactly(7);
    }

    @Property(tries = 100, seed = "1")
    void randomFileContentOpensAsDamaged(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        CrashingLogDirectory directory = new CrashingLogDirectory();
        new LogFixture(directory).commitEntries(50, 1);
        for (String name : directory.listFiles()) {
            if (name.startsWith(Segment.FILE_PREFIX) || random.nextBoolean()) {
                random.nextBytes(directory.getContent(name));
            }
        }

        LogFixture reopened = new LogFixture(directory);

        assertThat(reopened.log.getRecovery().verdict()).isEqualTo(Verdict.DAMAGED);
        assertThat(reopened.readEpochs()).isEmpty();
    }

    private static void crashDuringRecovery(CrashingLogDirectory directory, Random random) {
        directory.failAfter(random.nextInt(15));
        try {
            new LogFixture(directory).runTasks();
        } catch (IOException e) {
            assertThat(e).hasMessage("injected failure");
        }
        if (random.nextBoolean()) {
            directory.losePower(random);
        }
        directory.failAfter(Integer.MAX_VALUE);
    }

    /** Returns the last synced state and every later one. */
    private static List<State> mutateUntilFailure(LogFixture fixture, State initial, Random random) {
        List<State> states = new ArrayList<>(List.of(initial));
        while (fixture.failures.isEmpty()) {
            states.add(applyRandomMutation(fixture, states.getLast(), random));
            if (random.nextInt(4) == 0) {
                fixture.log.sync(() -> states.subList(0, states.size() - 1).clear());
                fixture.runTasks();
            }
        }
        return states;
    }

    private static State applyRandomMutation(LogFixture fixture, State state, Random random) {
        int choice = random.nextInt(40);
        List<Long> epochs = new ArrayList<>(state.epochs());
        if (choice == 0) {
            fixture.log.reset(random.nextInt(100), 1);
            return new State(fixture.log.getFirstSeqno(), List.of(), state.metadataLength());
        } else if (choice < 3) {
            fixture.log.writeMetadata(new byte[state.metadataLength() + 1]);
            return new State(state.firstSeqno(), epochs, state.metadataLength() + 1);
        } else if (choice < 5) {
            epochs.subList(random.nextInt(epochs.size() + 1), epochs.size()).clear();
            fixture.log.truncateAfter(state.firstSeqno() + epochs.size() - 1);
        } else {
            epochs.add(random.nextLong(1, 4));
            fixture.appendEntries(1, epochs.getLast());
        }
        return new State(state.firstSeqno(), epochs, state.metadataLength());
    }
}
