package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.knownissue.ExpectedFailure;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConnectionIdKnownIssueTest {
    private static final int COUNTER_PERIOD = 1 << 25;

    /** The session has moved, so it is not open on its first node, which no reservation of its new node reaches. */
    @Test
    @ExpectedFailure(issue = "connection_id_repeats", message = "the id is allocated again")
    void idOfAMovedSessionIsNotAllocatedAgain() {
        var ids = new ConnectionIds(1, 0);
        long movedId = ids.allocateId(_ -> false);

        assertThat(LongStream.generate(() -> ids.allocateId(_ -> false))
                        .limit(COUNTER_PERIOD)
                        .anyMatch(id -> id == movedId))
                .as("the id is allocated again")
                .isFalse();
    }
}
