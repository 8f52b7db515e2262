package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkMonitorTest {
    private static final int TICK_MILLIS = 5;

    private final LinkMonitor monitor = new LinkMonitor();

    @BeforeEach
    void establishLink() {
        receiveForMillis(100);
    }

    @Test
    void timeoutGrowsWithRecentGapsAndShrinksAgain() {
        assertThat(getStateAfterSilence(20)).isEqualTo(LinkState.SILENT);
        receiveForMillis(600);
        assertThat(getStateAfterSilence(30)).isEqualTo(LinkState.UP);
        receiveForMillis(30_000);
        assertThat(getStateAfterSilence(20)).isEqualTo(LinkState.SILENT);
    }

    @Test
    void outageDoesNotLengthenTheTimeout() {
        assertThat(getStateAfterSilence(1000)).isEqualTo(LinkState.SILENT);
        receiveForMillis(600);
        assertThat(getStateAfterSilence(20)).isEqualTo(LinkState.SILENT);
    }

    @Test
    void stallThatTheNeighborReportsAsItsOwnPauseCausesNoHoldDown() {
        assertThat(getStateAfterSilence(40)).isEqualTo(LinkState.SILENT);
        monitor.recordPauseNotice();
        receiveForMillis(TICK_MILLIS);
        assertThat(monitor.getState()).isEqualTo(LinkState.UP);
    }

    @Test
    void laterPauseDoesNotEndAHoldDown() {
        assertThat(getStateAfterSilence(60)).isEqualTo(LinkState.SILENT);
        receiveForMillis(100);
        assertThat(getStateAfterSilence(80)).isEqualTo(LinkState.SILENT);
        monitor.recordPauseNotice();
        receiveForMillis(TICK_MILLIS);
        assertThat(monitor.getState()).isEqualTo(LinkState.UNSTABLE);
    }

    @Test
    void briefStallsASecondApartAreHeldDownForLessTimeThanOneOutage() {
        for (int stall = 0; stall < 5; stall++) {
            assertThat(getStateAfterSilence(60)).isEqualTo(LinkState.SILENT);
            receiveForMillis(200);
            assertThat(monitor.getState()).isEqualTo(LinkState.UP);
            receiveForMillis(800);
        }

        assertThat(getStateAfterSilence(200)).isEqualTo(LinkState.SILENT);
        receiveForMillis(450);
        assertThat(monitor.getState()).isEqualTo(LinkState.UNSTABLE);
    }

    private void receiveForMillis(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += TICK_MILLIS) {
            monitor.recordReceipt(TrafficClass.CONTROL);
            monitor.recordReceipt(TrafficClass.BULK);
            monitor.advanceTime(MILLISECONDS.toNanos(TICK_MILLIS));
        }
    }

    private LinkState getStateAfterSilence(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += TICK_MILLIS) {
            monitor.advanceTime(MILLISECONDS.toNanos(TICK_MILLIS));
        }
        return monitor.getState();
    }
}
