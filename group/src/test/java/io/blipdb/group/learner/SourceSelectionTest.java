package io.blipdb.group.learner;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.BufferLimits;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.LearnerRole;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.SourceStatus;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Witness;
import io.blipdb.group.testing.MemoryLog;
import io.blipdb.group.testing.TestMember;
import io.blipdb.group.transport.LearnerLinks;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new source costs a distant standby the slow start of other connections, and a replica nothing. */
class SourceSelectionTest {
    private static final int TICK_MILLIS = 5;
    private static final int FAULT_START_MILLIS = 100;

    enum Fault {
        SILENT,
        UNFIT
    }

    private final TestMember member = new TestMember(3, 1);

    @ParameterizedTest
    @CsvSource({"REPLICA, SILENT, 60", "REPLICA, UNFIT, 0", "STANDBY, SILENT, 500", "STANDBY, UNFIT, 500"})
    void learnerLeavesAFaultySourceAfterTheDelayOfItsRole(LearnerRole role, Fault fault, int expectedMillis) {
        NodeContext context = createContext(role);
        var sources = new Sources(context, LearnerLinks.NONE);
        var selector = new UpstreamSelector(context, sources);
        var subscriber = new LogSubscriber(context, sources);
        sources.refreshSources(false);
        int faultyId = -1;
        int elapsedMillis = -FAULT_START_MILLIS;
        for (;
                elapsedMillis < 1000 && (elapsedMillis <= 0 || subscriber.getSourceId() == faultyId);
                elapsedMillis += TICK_MILLIS) {
            faultyId = elapsedMillis == 0 ? subscriber.getSourceId() : faultyId;
            context.clock().advanceTo(elapsedMillis * 1_000_000L);
            for (Source source : sources.getAll()) {
                if (source.node.id() != faultyId || fault == Fault.UNFIT) {
                    source.recordDigest(createDigest(context, source.node.id() != faultyId));
                }
            }
            selector.selectUpstream();
            subscriber.selectSource(selector.getUpstream());
        }

        assertThat(elapsedMillis).isBetween(expectedMillis, expectedMillis + 2 * TICK_MILLIS);
    }

    private NodeContext createContext(LearnerRole role) {
        var learner =
                new Learner(new LearnerIdentity("far", role, 64, 1), "test", 1, 2, 3, "west", Learner.DEFAULT_POOL);
        var config = new GroupConfig(
                learner.getId(),
                member.context.config().members(),
                GroupConfig.DEFAULT_HANDOVER_TIMEOUT,
                GroupConfig.DEFAULT_EVICTION_TIMEOUT,
                StartMode.JOIN,
                BufferLimits.MAX,
                VersionRange.SUPPORTED,
                learner,
                0);
        return NodeContext.load(
                config,
                new MemoryLog(Runnable::run),
                Witness.NONE,
                member,
                new SplittableRandom(1),
                _ -> {},
                DeliveryPosition.INITIAL);
    }

    /** Only a fit source has an entry that the learner lacks. */
    private static Digest createDigest(NodeContext context, boolean isFit) {
        var status = new SourceStatus(true, isFit, false, 0, 1, isFit ? new LogPosition(1, 1) : LogPosition.ZERO, 0);
        return new Digest(
                0,
                context.clock().createTimestamp(),
                status,
                new Subscription(0, 0, 0),
                0,
                new byte[0],
                List.of(),
                List.of());
    }
}
