package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.PeerMessenger;
import io.blipdb.sql.session.ClusterActivity.Kind;
import io.blipdb.sql.session.digest.DigestTable;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterActivityWaitTest {
    private record SilentPeerMessenger(BooleanSupplier isPeerReachable) implements PeerMessenger {
        @Override
        public List<Integer> getPeerIds() {
            return List.of(1);
        }

        @Override
        public boolean isReachable(int memberId) {
            return isPeerReachable.getAsBoolean();
        }

        @Override
        public void sendMessage(int memberId, byte[] payload) {}

        @Override
        public void setMessageHandler(BiConsumer<Integer, byte[]> handler) {}
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void waitEndsOnceThePeerIsKnownToBeSilent(int waitCountUntilDetection) {
        var waitCount = new AtomicInteger();
        var activity = new ClusterActivity(
                new SessionRegistry(0),
                new DigestTable(),
                new SilentPeerMessenger(() -> waitCount.get() < waitCountUntilDetection));

        ClusterActivity.PeerRows rows =
                activity.fetchPeerRows(Kind.CONNECTIONS, true, _ -> waitCount.incrementAndGet());

        assertThat(waitCount.get()).isLessThanOrEqualTo(waitCountUntilDetection);
        assertThat(rows.silentNodeCount()).isEqualTo(1);
    }
}
