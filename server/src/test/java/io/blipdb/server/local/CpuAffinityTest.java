package io.blipdb.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuAffinityTest {
    @Test
    void coreListHasRangesAndSingleCores() {
        assertThat(CpuAffinity.parseCores("\t0-2,7,9-10")).containsExactly(0, 1, 2, 7, 9, 10);
    }

    @ParameterizedTest
    @CsvSource({"0, 5, 1", "0-3, 5, 2", "8-15, 5, 2", "0-31, 5, 8", "0-31, 9, 5", "0-7, 1, 8"})
    void windowsAreEqualInSizeAndCoverExactlyTheAllowedCores(String ranges, int nodeCount, int expectedSize) {
        List<Integer> cores = CpuAffinity.parseCores(ranges);
        Set<Integer> usedCores = new HashSet<>();
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            List<Integer> window = CpuAffinity.selectWindow(cores, nodeIndex, nodeCount);
            assertThat(window).doesNotHaveDuplicates().hasSize(expectedSize);
            usedCores.addAll(window);
        }
        assertThat(usedCores).containsExactlyInAnyOrderElementsOf(cores);
    }
}
