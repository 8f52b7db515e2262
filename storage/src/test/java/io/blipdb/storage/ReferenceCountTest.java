package io.blipdb.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReferenceCountTest {
    private final ReferenceCount referenceCount = new ReferenceCount();

    @Test
    void countCannotRiseAfterTheLastRelease() {
        referenceCount.retain();

        assertThat(referenceCount.release()).isFalse();
        assertThat(referenceCount.release()).isTrue();
        assertThat(referenceCount.tryRetain()).isFalse();
        assertThatIllegalStateException().isThrownBy(referenceCount::retain);
    }

    @Test
    void exactlyOneOfManyConcurrentReleasesIsTheLast() {
        int operationCount = 100_000;

        long lastReleaseCount = IntStream.range(0, operationCount)
                .parallel()
                .filter(index ->
                        (index == operationCount / 2 || referenceCount.tryRetain()) && referenceCount.release())
                .count();

        assertThat(lastReleaseCount).isOne();
    }
}
