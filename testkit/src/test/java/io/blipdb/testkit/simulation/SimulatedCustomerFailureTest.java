package io.blipdb.testkit.simulation;

import static io.blipdb.testkit.simulation.SimulatedBlipTest.countHandovers;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.SimulatedBlipTest.Blip;
import io.blipdb.testkit.simulation.SimulatedBlipTest.PartialCut;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rate and the handover count in the stalls and cuts of {@code BlipTest}. They are asserted in virtual time,
 * because on real processes both also depend on the load of the test machine.
 */
@ParameterizedClass(name = "targetsSequencer={0}")
@ValueSource(booleans = {true, false})
class SimulatedCustomerFailureTest {
    @AutoClose
    private final ScriptedCluster test = new ScriptedCluster(5);

    private final SimulatedNode target;

    SimulatedCustomerFailureTest(boolean targetsSequencer) {
        target = targetsSequencer ? test.getSequencer() : test.getFollowers().getFirst();
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_STALL", "CPU_STARVATION", "PAUSE"})
    void twoSecondStallLeavesEachOtherNode95PercentOfItsRateAndEvictsNobody(Blip stall) {
        int firstArrivalIndex = test.getHistory().size();
        Runnable repair = stall.injectInto(test, target);
        Runnable checkAndRepair = () -> {
            assertOtherNodesCommitted95Percent(firstArrivalIndex);
            repair.run();
        };

        assertThat(countHandovers(test, checkAndRepair, 2000)).isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void threeSecondPartialCutCausesNoViewChangeAndAtMostTwoHandovers(PartialCut cut) {
        assertThat(countHandovers(test, cut.injectInto(test, target), 3000)).isLessThanOrEqualTo(2);
    }

    /** The load is an open loop, so the arrivals are the rate without a fault. */
    private void assertOtherNodesCommitted95Percent(int firstArrivalIndex) {
        assertThat(test.cluster.getNodes())
                .filteredOn(node -> !node.equals(target))
                .allSatisfy(node -> {
                    List<TransactionRecord> arrivals = test.getHistory().stream()
                            .skip(firstArrivalIndex)
                            .filter(record -> record.getNodeId() == node.getId())
                            .toList();
                    assertThat(arrivals)
                            .hasSizeGreaterThan(100)
                            .filteredOn(record -> record.getOutcome() == TransactionRecord.Outcome.COMMITTED)
                            .hasSizeGreaterThanOrEqualTo(Math.ceilDiv(arrivals.size() * 95, 100));
                });
    }
}
