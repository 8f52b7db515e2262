package io.blipdb.testkit.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.load.Latencies;
import java.util.function.IntToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void fastMachineReachesTheLimitBeforeTheTimeout() {
        RateSearch search = new RateSearch(2000);

        assertThat(runSearch(search, _ -> 10_000)).isLessThan(20);
        assertThat(search.getSustainableRate()).isEqualTo(2000);
    }

    @Test
    void searchOutlastsTheCompilersOfAColdMachine() {
        RateSearch search = new RateSearch(300);

        assertThat(runSearch(search, second -> second < 25 ? 100 : 1000)).isGreaterThan(25);
        assertThat(search.getSustainableRate()).isEqualTo(300);
    }

    @Test
    void slowMachineKeepsAThirdOfItsCapacityFree() {
        RateSearch search = new RateSearch(2000);

        runSearch(search, _ -> 300);

        assertThat(search.getSustainableRate()).isBetween(150L, 200L);
    }

    @Test
    void machineWithoutResponsesGetsTheMinimumRateAtTheTimeout() {
        RateSearch search = new RateSearch(2000);

        for (int second = 0; second < RateSearch.TIMEOUT.toSeconds(); second++) {
            search.recordSecond(Latencies.createHistogram());
        }

        assertThat(search.isFinished()).isTrue();
        assertThat(search.getSustainableRate()).isEqualTo(20);
    }

    @Test
    void limitBelowTheMinimumRateIsKept() {
        RateSearch search = new RateSearch(1);

        runSearch(search, _ -> 10_000);

        assertThat(search.getSustainableRate()).isEqualTo(1);
    }

    /** Returns the duration in seconds. */
    private static int runSearch(RateSearch search, IntToDoubleFunction capacityBySecond) {
        int second = 0;
        for (; !search.isFinished(); second++) {
            Histogram readMicros = Latencies.createHistogram();
            readMicros.recordValue(search.getProbeRate() <= capacityBySecond.applyAsDouble(second) ? 1000 : 50_000);
            search.recordSecond(readMicros);
        }
        return second;
    }
}
