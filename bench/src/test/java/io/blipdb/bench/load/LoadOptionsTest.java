package io.blipdb.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadOptionsTest {
    private static final int NODE_COUNT = 5;

    @Test
    void threadsThatServeAllNodesOpenEveryConnection() {
        assertThat(computePoolSizes(32, 12)).containsExactly(3, 3, 3, 3, 3, 3, 3, 3, 2, 2, 2, 2);
    }

    @Test
    void threadsThatServeOneNodeOpenEveryConnection() {
        assertThat(computePoolSizes(33, 10)).containsExactly(17, 17, 17, 17, 17, 16, 16, 16, 16, 16);
    }

    private static int[] computePoolSizes(int connectionsPerNode, int threadCount) {
        var options = new LoadOptions(1, 0, true, connectionsPerNode, threadCount, 1);
        return IntStream.range(0, threadCount)
                .map(threadIndex -> options.computePoolSize(threadIndex, NODE_COUNT))
                .toArray();
    }
}
