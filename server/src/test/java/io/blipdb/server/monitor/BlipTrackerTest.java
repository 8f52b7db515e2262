package io.blipdb.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkState;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlipTrackerTest {
    private enum PeerCondition {
        HEALTHY,
        UNREACHABLE,
        LINK_SILENT,
        DISK_STALLED,
        OUT_OF_VIEW
    }

    private final SymptomDetector detector = new SymptomDetector();
    private final BlipTracker tracker = new BlipTracker();
    private final List<String> reports = new ArrayList<>();
    private long nowMillis;
    private long epoch = 1;
    private long peerSeqno;

    @BeforeEach
    void startHealthy() {
        runSamples(PeerCondition.HEALTHY, 1000, 900);
    }

    @Test
    void reportNamesTheMemberTheDurationAndTheCost() {
        runSamples(PeerCondition.UNREACHABLE, 50, 130);
        epoch++;
        runSamples(PeerCondition.UNREACHABLE, 1900, 2);
        runSamples(PeerCondition.HEALTHY, 5000, 2);

        assertThat(reports)
                .containsExactly(
                        "blip of 1.9 s: unreachable [b]; slowest commit on this node 130 ms, elections 1, view changes 0");
    }

    @Test
    void flappingLinkIsOneBlip() {
        for (int flap = 0; flap < 5; flap++) {
            runSamples(PeerCondition.LINK_SILENT, 250, 50);
            runSamples(PeerCondition.HEALTHY, 750, 2);
        }
        runSamples(PeerCondition.HEALTHY, 5000, 2);

        assertThat(reports).singleElement().asString().startsWith("blip of 4.2 s: silent or lossy links [b->a];");
    }

    @Test
    void stalledDiskIsReportedAsLag() {
        runSamples(PeerCondition.DISK_STALLED, 2050, 2);
        runSamples(PeerCondition.HEALTHY, 5000, 2);

        assertThat(reports).singleElement().asString().startsWith("blip of 2.0 s: lagging [b];");
    }

    @Test
    void ownPauseIsReported() {
        nowMillis += 2950;
        runSamples(PeerCondition.HEALTHY, 5000, 2);

        assertThat(reports).singleElement().asString().startsWith("blip of 3.0 s: paused [a];");
    }

    @Test
    void schedulingDelayAndGracefulDepartureAreNotBlips() {
        runSamples(PeerCondition.UNREACHABLE, 50, 60);
        runSamples(PeerCondition.OUT_OF_VIEW, 5000, 2);
        runSamples(PeerCondition.HEALTHY, 5000, 2);

        assertThat(reports).isEmpty();
    }

    private void runSamples(PeerCondition condition, long durationMillis, long commitMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 50) {
            long seqno = nowMillis;
            peerSeqno = condition == PeerCondition.DISK_STALLED ? peerSeqno : seqno;
            LinkState link = condition == PeerCondition.HEALTHY || condition == PeerCondition.DISK_STALLED
                    ? LinkState.UP
                    : LinkState.SILENT;
            boolean isInView = condition != PeerCondition.OUT_OF_VIEW;
            NodeStatus status = new NodeStatus(
                    "a",
                    true,
                    "",
                    1,
                    1,
                    epoch,
                    "a",
                    seqno,
                    List.of(
                            new MemberState(
                                    new Member(0, "a", "", 0, "", 1),
                                    true,
                                    true,
                                    true,
                                    seqno,
                                    seqno,
                                    VersionRange.SUPPORTED,
                                    Map.of("b", link)),
                            new MemberState(
                                    new Member(1, "b", "", 0, "", 1),
                                    isInView,
                                    true,
                                    isInView && condition != PeerCondition.UNREACHABLE,
                                    peerSeqno,
                                    seqno,
                                    VersionRange.SUPPORTED,
                                    Map.of())));
            tracker.trackSample(status, detector.findSymptoms(status, nowMillis), 1000 * commitMillis, nowMillis)
                    .map(BlipTracker.Report::message)
                    .ifPresent(reports::add);
        }
    }
}
