package io.blipdb.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.workload.Operation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Faults between the preview of a large writeset and its trailer. */
class SimulatedLargeWritesetTest {
    private static final int WRITESET_BYTES = 2 << 20;

    @Test
    void commitsContinueWhileTheTrailerIsDelayedAndAMemberRestartsFromAFlushInBetween() {
        try (var test = new ScriptedCluster(5)) {
            SimulatedNode origin = test.getFollowers().getFirst();
            SimulatedNode restarted = test.getFollowers().getLast();
            TransactionRecord large = submitUntilPreview(test, origin);
            Runnable endPause = ProcessFaults.pauseNode(origin);
            long pauseSeqno = test.getStatus().appliedSeqno();
            var flush = restarted.getProcess().flushStore();
            test.simulation.awaitCondition("the store is flushed", flush::isDone);
            restarted.kill();
            test.cluster.startNode(restarted);
            test.runForMillis(2000);
            assertThat(test.getStatus().appliedSeqno()).isGreaterThan(pauseSeqno + 100);
            assertThat(large.getOutcome()).isEqualTo(TransactionRecord.Outcome.PENDING);

            endPause.run();

            test.verifyRecovery();
            assertThat(large.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
        }
    }

    @Test
    void previewOfACrashedOriginHasNoEffectAndDoesNotBlockTheNextLargeWriteset() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode origin = test.getFollowers().getFirst();
            submitUntilPreview(test, origin);
            origin.kill();
            test.cluster.startNode(origin);
            test.simulation.awaitCondition("the origin has rejoined", test.cluster::areAllPrimary);

            TransactionRecord next = submitUntilPreview(test, test.getSequencer());
            test.runForMillis(500);

            assertThat(next.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
            test.verifyRecovery();
        }
    }

    @Test
    void trailerSurvivesTheCrashOfTheSequencer() {
        try (var test = new ScriptedCluster(3)) {
            SimulatedNode sequencer = test.getSequencer();
            TransactionRecord large =
                    submitUntilPreview(test, test.getFollowers().getFirst());
            sequencer.kill();
            test.runForMillis(1000);

            assertThat(large.getOutcome()).isEqualTo(TransactionRecord.Outcome.COMMITTED);
            test.cluster.startNode(sequencer);
            test.verifyRecovery();
        }
    }

    private static TransactionRecord submitUntilPreview(ScriptedCluster test, SimulatedNode origin) {
        int previewCount = test.trace.getCounts().count("preview");
        TransactionRecord large = test.simulation
                .getWorkload()
                .submitTransaction(origin, new Operation(Operation.Kind.INSERT, 0, WRITESET_BYTES, 0));
        for (int step = 0; step < 10_000 && test.trace.getCounts().count("preview") == previewCount; step++) {
            test.scheduler.runFor(Duration.ofNanos(100_000));
        }
        assertThat(test.trace.getCounts().count("preview")).isGreaterThan(previewCount);
        return large;
    }
}
