package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionIdsTest {
    private static final int COUNTER_PERIOD = 1 << 24;

    @Test
    void wrappedCounterSkipsZeroAndTheIdsInUseOnAnyNode() {
        ConnectionIds ids = new ConnectionIds(0, -1);
        ids.reserveId(2);

        assertThat(ids.allocateId(id -> id == 1)).isEqualTo(3);
    }

    @Test
    void reservationExpiresAfterAMinuteInThePrimaryComponent() {
        ConnectionIds ids = new ConnectionIds(0, 0);
        ids.reserveId(1);
        ids.addConnectedTime(Duration.ofSeconds(59));
        assertThat(ids.allocateId(_ -> false)).isEqualTo(2);

        ids.setCounter(0);
        ids.addConnectedTime(Duration.ofSeconds(2));
        assertThat(ids.allocateId(_ -> false)).isEqualTo(1);
    }

    @Test
    void restartedNodeRepeatsNoIdThatMayHaveMoved(@TempDir Path directory) {
        Path path = directory.resolve("ids");
        ConnectionIds ids = new ConnectionIds(1, 0);
        long openId = ids.allocateId(_ -> false);
        long movedId = ids.allocateId(_ -> false);
        ids.reserveId(movedId);
        long recentId;
        try (var file = new ConnectionIdFile(path, ids, () -> List.of(openId))) {
            // The counter is about to wrap.
            ids.setCounter(COUNTER_PERIOD - (1 << 21));
            file.saveIfDue();
            recentId = ids.allocateId(_ -> false);
        }

        ConnectionIds restarted = new ConnectionIds(1, COUNTER_PERIOD - (1 << 21));
        new ConnectionIdFile(path, restarted, List::of).close();

        assertThat(LongStream.generate(() -> restarted.allocateId(_ -> false))
                        .limit(1 << 22)
                        .filter(id -> id == openId || id == movedId || id == recentId))
                .isEmpty();
    }

    @Test
    void damagedFileIsReplaced(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("ids"), new byte[0]);
        ConnectionIds ids = new ConnectionIds(0, 6);
        new ConnectionIdFile(path, ids, List::of).close();

        assertThat(ids.allocateId(_ -> false)).isEqualTo(7);
        assertThat(path).isNotEmptyFile();
    }

    @Test
    void lastIdOfTheLastReplicaIsAPositiveInt() {
        long id = new ConnectionIds(127, -2).allocateId(_ -> false);

        assertThat(id).isEqualTo(Integer.MAX_VALUE);
        assertThat(ConnectionIds.getOriginMemberId(id)).isEqualTo(127);
    }

    @Test
    void everyMemberAndReplicaHasItsOwnRange() {
        for (int nodeId = 0; nodeId < 128; nodeId++) {
            assertThat(ConnectionIds.getOriginMemberId(new ConnectionIds(nodeId, -2).allocateId(_ -> false)))
                    .isEqualTo(nodeId);
            assertThat(ConnectionIds.getOriginMemberId(new ConnectionIds(nodeId, 0).allocateId(_ -> false)))
                    .isEqualTo(nodeId);
        }
    }
}
