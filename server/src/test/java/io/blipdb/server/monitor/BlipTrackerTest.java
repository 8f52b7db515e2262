package io.blipdb.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.transport.LinkState;
import io.blipdb.mysql.RequestStatistics;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a observes the members b and c. One request ends in each sample. */
class BlipTrackerTest {
    private enum Condition {
        HEALTHY,
        UNREACHABLE,
        LINK_SILENT,
        DISK_STALLED,
        DOWN_OUTSIDE_VIEW,
        UP_OUTSIDE_VIEW
    }

    private final SymptomDetector detector = new SymptomDetector();
    private final BlipTracker tracker = new BlipTracker();
    private final List<Blip.Report> reports = new ArrayList<>();
    private final Map<String, Long> durableSeqnos = new HashMap<>();
    private long nowMillis;
    private long seqno;
    private long epoch = 1;
    private long requestMillis = 900;
    private boolean isReady = true;
    private boolean isCommitting = true;

    @BeforeEach
    void startHealthy() {
        runSamples(Condition.HEALTHY, 1000);
        requestMillis = 2;
    }

    @Test
    void reportNamesTheMemberTheDurationAndTheCost() {
        requestMillis = 130;
        runSamples(Condition.UNREACHABLE, 50);
        requestMillis = 2;
        epoch++;
        runSamples(Condition.UNREACHABLE, 1900);

        assertThat(finishBlips())
                .containsExactly("blip of 1.9 s: unreachable [b] for 1.9 s; requests on this node 69, refused 0,"
                        + " unanswered 0, p99 131 ms, slowest 131 ms; elections 1, view changes 0");
        assertThat(reports.getFirst().startMillis()).isEqualTo(1000);
    }

    @Test
    void blipOfAnEvictedMemberLastsUntilItIsBackInTheView() {
        runSamples(Condition.UNREACHABLE, 10_000);
        runSamples(Condition.DOWN_OUTSIDE_VIEW, 35_050);
        assertThat(tracker.listOpenBlips(createStatus(Condition.DOWN_OUTSIDE_VIEW, Condition.HEALTHY)))
                .singleElement()
                .asString()
                .contains("unreachable [b] for 45.0 s");
        runSamples(Condition.UP_OUTSIDE_VIEW, 2000);

        assertThat(finishBlips())
                .singleElement()
                .asString()
                .startsWith("blip of 47.0 s: unreachable [b] for 45.0 s, not in view [b] for 2.0 s;");
    }

    @Test
    void overlappingBlipsOfTwoMembersStayApart() {
        runSamples(Condition.UNREACHABLE, Condition.HEALTHY, 1000);
        runSamples(Condition.UNREACHABLE, Condition.DISK_STALLED, 1050);
        runSamples(Condition.HEALTHY, Condition.DISK_STALLED, 2000);

        assertThat(finishBlips())
                .map(message -> message.substring(0, message.indexOf(';')))
                .containsExactly(
                        "blip of 2.0 s: unreachable [b] for 2.0 s", "blip of 3.0 s: stalled disk [c] for 3.0 s");
    }

    @Test
    void isolationIsOneBlipOfThisNodeWithItsWaitsAndRefusals() {
        isCommitting = false;
        runSamples(Condition.UNREACHABLE, Condition.UNREACHABLE, 9000);
        isReady = false;
        requestMillis = 9000;
        runSamples(Condition.UNREACHABLE, Condition.UNREACHABLE, 50);
        requestMillis = 1;
        runSamples(Condition.UNREACHABLE, Condition.UNREACHABLE, 34_000);
        isReady = true;
        isCommitting = true;

        assertThat(finishBlips())
                .singleElement()
                .asString()
                .startsWith("blip of 43.0 s: isolated [a] for 43.0 s, unable to commit [a] for 8.")
                .contains("refusing requests [a] for 34.0 s", "refused 681,")
                .containsPattern("slowest 90\\d\\d ms");
    }

    @Test
    void stallOfAllDisksIsReportedThoughNoMemberIsBehind() {
        isCommitting = false;
        runSamples(Condition.HEALTHY, 3000);
        isCommitting = true;

        assertThat(finishBlips()).singleElement().asString().startsWith("blip of 3.0 s: unable to commit [a]");
    }

    @Test
    void costIncludesWhatHappenedBeforeTheSymptomWasDetected() {
        runSamples(Condition.DISK_STALLED, 100);
        requestMillis = 120;
        epoch++;
        runSamples(Condition.DISK_STALLED, 50);
        requestMillis = 2;
        runSamples(Condition.DISK_STALLED, 1900);

        assertThat(finishBlips())
                .singleElement()
                .asString()
                .startsWith("blip of 2.0 s: stalled disk [b]")
                .contains("slowest 121 ms; elections 1");
    }

    @Test
    void flappingLinkIsOneBlip() {
        for (int flap = 0; flap < 5; flap++) {
            runSamples(Condition.LINK_SILENT, 250);
            runSamples(Condition.HEALTHY, 750);
        }

        assertThat(finishBlips())
                .singleElement()
                .asString()
                .startsWith("blip of 4.2 s: silent or lossy links [b->a] for 1.0 s;");
    }

    @Test
    void ownPauseIsReported() {
        nowMillis += 2950;

        assertThat(finishBlips())
                .singleElement()
                .asString()
                .startsWith("blip of 3.0 s: paused [a] for 3.0 s;")
                .contains("plus the pause");
    }

    @Test
    void schedulingDelayAndGracefulRestartAreNotBlips() {
        runSamples(Condition.UNREACHABLE, 50);
        runSamples(Condition.HEALTHY, 2000);
        runSamples(Condition.DOWN_OUTSIDE_VIEW, 5000);
        runSamples(Condition.UP_OUTSIDE_VIEW, 1000);

        assertThat(finishBlips()).isEmpty();
    }

    private List<String> finishBlips() {
        runSamples(Condition.HEALTHY, 5000);
        return reports.stream().map(Blip.Report::message).toList();
    }

    private void runSamples(Condition conditionOfB, long durationMillis) {
        runSamples(conditionOfB, Condition.HEALTHY, durationMillis);
    }

    private void runSamples(Condition conditionOfB, Condition conditionOfC, long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 50) {
            seqno += isCommitting ? 1 : 0;
            NodeStatus status = createStatus(conditionOfB, conditionOfC);
            Histogram latencyMicros = new Histogram(2);
            latencyMicros.recordValue(1000 * requestMillis);
            reports.addAll(tracker.trackSample(
                    status,
                    detector.findSymptoms(status, true, nowMillis),
                    new RequestStatistics(latencyMicros, isReady ? 0 : 1, 0),
                    nowMillis));
        }
    }

    private NodeStatus createStatus(Condition conditionOfB, Condition conditionOfC) {
        LinkState link =
                conditionOfB == Condition.LINK_SILENT || !isReachable(conditionOfB) ? LinkState.SILENT : LinkState.UP;
        List<MemberState> members = List.of(
                createMember(0, "a", Condition.HEALTHY, Map.of("b", link)),
                createMember(1, "b", conditionOfB, Map.of()),
                createMember(2, "c", conditionOfC, Map.of()));
        return new NodeStatus("a", isReady, "", 1, 1, epoch, "a", seqno, members, "member", List.of());
    }

    private MemberState createMember(int id, String name, Condition condition, Map<String, LinkState> links) {
        if (condition != Condition.DISK_STALLED) {
            durableSeqnos.put(name, seqno);
        }
        return new MemberState(
                new Member(id, name, "", 0, "", 1),
                condition != Condition.DOWN_OUTSIDE_VIEW && condition != Condition.UP_OUTSIDE_VIEW,
                true,
                isReachable(condition),
                durableSeqnos.getOrDefault(name, 0L),
                seqno,
                VersionRange.SUPPORTED,
                links);
    }

    private static boolean isReachable(Condition condition) {
        return condition != Condition.UNREACHABLE && condition != Condition.DOWN_OUTSIDE_VIEW;
    }
}
