package io.blipdb.testkit.knownissue;

import static io.blipdb.testkit.knownissue.ExpectedFailureExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    void acceptsTheExpectedAssertionError() {
        assertThatCode(() -> expectFailure("example", "row \\d+", () -> fail("lost row 7")))
                .doesNotThrowAnyException();
    }

    @Test
    void rejectsATestThatPasses() {
        assertThatThrownBy(() -> expectFailure("example", "row", () -> {})).hasMessageContaining("example passed");
    }

    @Test
    void rejectsAnotherAssertionError() {
        assertThatThrownBy(() -> expectFailure("example", "row", () -> fail("timeout")))
                .hasMessageContaining("failed without the message row");
    }

    @Test
    void propagatesAnExceptionWithTheExpectedMessage() {
        assertThatThrownBy(() -> expectFailure("example", "row", () -> {
                    throw new IllegalStateException("row");
                }))
                .isInstanceOf(IllegalStateException.class);
    }
}
