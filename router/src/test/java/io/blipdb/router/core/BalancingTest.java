package io.blipdb.router.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without an eviction timeout, dormant sessions leave a failing channel as soon as the others. */
class BalancingTest extends FakeNodeFixture {
    BalancingTest() {
        super(Duration.ZERO);
    }

    @Test
    void ownZoneGetsTwiceTheLoadAndASteadyLoadStaysWhereItIs() {
        long moveCount = getCount(RouterCounter.BALANCING_MOVES);
        runFor(Duration.ofSeconds(10));

        assertThat(countSessions(0)).isBetween(250, 350);
        assertThat(getCount(RouterCounter.BALANCING_MOVES) - moveCount).isLessThan(SESSION_COUNT / 20);
    }

    @Test
    void slowNodeLosesNearlyAllSessionsWithoutAFailover() {
        nodes.get(1).barrierNanos = Duration.ofMillis(30).toNanos();
        runFor(Duration.ofSeconds(10));

        assertThat(countSessions(1)).isLessThan(SESSION_COUNT / 100);
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();
    }

    @Test
    void balancingMovesGoOnlyToNodesBelowTheirShare() {
        nodes.forEach(node -> node.resumptionCount = 0);
        nodes.get(0).barrierNanos = Duration.ofMillis(4).toNanos();
        runFor(Duration.ofSeconds(10));

        assertThat(getCount(RouterCounter.BALANCING_MOVES)).isGreaterThan(SESSION_COUNT / 10);
        assertThat(nodes.get(0).resumptionCount).isZero();
    }

    /** Its latency without load says nothing about the load that it can take. */
    @Test
    void nodeThatIsFastWithoutSessionsGainsThemInSteps() {
        nodes.forEach(node -> node.barrierNanos = Duration.ofMillis(20).toNanos());
        nodes.get(1).barrierNanos = Duration.ofMillis(90).toNanos();
        runFor(Duration.ofSeconds(15));
        assertThat(countSessions(1)).isLessThan(SESSION_COUNT / 100);

        nodes.get(1).barrierNanos = Duration.ofMillis(2).toNanos();
        for (int second = 0; second < 15; second++) {
            int previousCount = countSessions(1);
            runFor(Duration.ofSeconds(1));
            assertThat(countSessions(1) - previousCount).isLessThan(SESSION_COUNT / 4);
        }
        assertThat(countSessions(1)).isGreaterThan(SESSION_COUNT * 3 / 4);
    }

    @Test
    void silentNodeLosesItsSessionsAtOnceAndRegainsThemGradually() {
        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(30));
        assertThat(countSessions(1)).isPositive();
        runFor(Duration.ofMillis(50));
        assertThat(countSessions(1)).isZero();

        runFor(Duration.ofSeconds(3));
        nodes.get(1).isPaused = false;
        runFor(Duration.ofSeconds(1));
        assertThat(countSessions(1)).isLessThan(30);
        runFor(Duration.ofSeconds(30));
        assertThat(countSessions(1)).isGreaterThan(60);
    }

    @Test
    void recoveredNodeRelievesOverloadedOnesQuickly() {
        int previousCount = countSessions(0);
        nodes.get(0).isPaused = true;
        runFor(Duration.ofMillis(100));
        nodes.subList(1, 3)
                .forEach(node -> node.barrierNanos = Duration.ofMillis(40).toNanos());
        runFor(Duration.ofMillis(800));
        nodes.get(0).isPaused = false;

        runFor(Duration.ofMillis(750));

        assertThat(countSessions(0)).isGreaterThan(previousCount * 3 / 4);
    }

    @Test
    void nodeThatSendsResponsesMayDelayItsHeartbeatsForTwiceAsLong() {
        nodes.get(0).delaysHeartbeats = true;
        runFor(Duration.ofMillis(95));
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();

        runFor(Duration.ofMillis(45));
        assertThat(countSessions(0)).isZero();
    }

    @Test
    void barrierMayTakeThreeTimesAsLongAsThePreviousOne() {
        nodes.get(1).barrierNanos = Duration.ofMillis(40).toNanos();
        nodes.get(1).pendingBarrierNanos = Duration.ofMillis(110).toNanos();
        runFor(Duration.ofMillis(50));
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();

        nodes.get(1).pendingBarrierNanos = Duration.ofMillis(140).toNanos();
        runFor(Duration.ofMillis(50));
        assertThat(countSessions(1)).isZero();
    }

    @Test
    void slowNodeLosesItsSessionsWhileTheOthersAreSaturated() {
        for (int barrierMillis = 5; barrierMillis <= 80; barrierMillis += 5) {
            for (int index = 0; index < nodes.size(); index++) {
                nodes.get(index).barrierNanos = Duration.ofMillis((index == 1 ? 3L : 1L) * barrierMillis)
                        .toNanos();
            }
            runFor(Duration.ofMillis(100));
        }
        runFor(Duration.ofSeconds(15));

        assertThat(countSessions(1)).isLessThan(SESSION_COUNT / 50);
    }

    @Test
    void pauseOfAllNodesOrOfTheRouterMovesNothing() {
        nodes.forEach(node -> node.isPaused = true);
        runFor(Duration.ofMillis(900));
        nodes.forEach(node -> node.isPaused = false);
        runFor(Duration.ofSeconds(1));
        nowNanos += Duration.ofMinutes(5).toNanos();
        runFor(Duration.ofSeconds(1));

        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();
        assertThat(getCount(RouterCounter.LOST_SESSIONS)).isZero();
    }

    @Test
    void burstThatAllNodesFinishAtDifferentTimesMovesNothing() {
        nodes.forEach(node -> node.isPaused = true);
        runFor(Duration.ofMillis(100));
        for (FakeNode node : nodes) {
            runFor(Duration.ofMillis(70));
            node.isPaused = false;
        }
        runFor(Duration.ofSeconds(8));
        assertThat(getCount(RouterCounter.FAILOVER_MOVES)).isZero();

        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(80));
        assertThat(countSessions(1)).as("the burst is forgotten").isZero();
    }

    @Test
    void burstDoesNotDelayTheFailoverOfANodeThatHasFinishedIt() {
        pauseAndResume(nodes, Duration.ofMillis(300));
        runFor(Duration.ofMillis(20));

        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(150));

        assertThat(countSessions(1)).isZero();
    }

    /** The sessions of a lost zone cause such a burst on the other nodes. */
    @Test
    void silentNodeStaysUnhealthyDuringABurstOfTheOthers() {
        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(80));

        pauseAndResume(List.of(nodes.get(0), nodes.get(2)), Duration.ofMillis(150));

        assertThat(core.getStatus().channels().get(1).isHealthy()).isFalse();
        assertThat(countSessions(1)).isZero();
    }

    @Test
    void nodeWithoutBarriersStaysUnhealthyWhileThoseOfTheOthersAreSlow() {
        nodes.get(1).pendingBarrierNanos = Duration.ofMillis(150).toNanos();
        runFor(Duration.ofMillis(50));

        nodes.get(0).pendingBarrierNanos = Duration.ofMillis(120).toNanos();
        nodes.get(2).pendingBarrierNanos = Duration.ofMillis(120).toNanos();
        runFor(Duration.ofMillis(50));

        assertThat(core.getStatus().channels().get(1).isHealthy()).isFalse();
        assertThat(countSessions(1)).isZero();
    }

    @Test
    void stallsOfOneNodeDoNotDelayTheFailoverOfAnother() {
        nodes.get(2).isPaused = true;
        runFor(Duration.ofMillis(300));
        nodes.get(2).isPaused = false;
        runFor(Duration.ofMillis(50));

        nodes.get(1).isPaused = true;
        runFor(Duration.ofMillis(80));

        assertThat(countSessions(1)).isZero();
    }

    /** As a node does that is starved of CPU. */
    @Test
    void recentSlowdownDoesNotRaiseTheTimeout() {
        nodes.get(1).barrierNanos = Duration.ofMillis(55).toNanos();
        runFor(Duration.ofSeconds(1));
        assertThat(countSessions(1)).isPositive();

        pauseAndResume(nodes.subList(1, 2), Duration.ofMillis(80));

        assertThat(countSessions(1)).isZero();
    }

    @Test
    void faultDoesNotRaiseTheTimeoutOfTheNext() {
        for (int waitMillis = 5; waitMillis <= 8000; waitMillis += 5) {
            nodes.get(1).pendingBarrierNanos = Duration.ofMillis(waitMillis).toNanos();
            runFor(Duration.ofMillis(5));
        }
        nodes.get(1).pendingBarrierNanos = 0;
        runFor(Duration.ofSeconds(8));
        assertThat(countSessions(1)).isPositive();

        pauseAndResume(nodes.subList(1, 2), Duration.ofMillis(80));

        assertThat(countSessions(1)).isZero();
    }

    @Test
    void coldNodeGetsLittleLoad() {
        nodes.get(1).uptimeNanos = Duration.ofSeconds(3).toNanos();
        runFor(Duration.ofSeconds(10));

        assertThat(countSessions(1)).isBetween(1, SESSION_COUNT / 20);
    }
}
