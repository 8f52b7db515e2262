package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.session.PeerSessions.Message;
import io.blipdb.sql.session.SessionRegistry.KillOutcome;
import io.blipdb.sql.session.SessionRegistry.KillRequest;
import io.blipdb.sql.testing.TestDatabase;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PeerSessionsTest {
    private static final long CONNECTION_ID = 7;
    private static final KillRequest REQUEST = new KillRequest(CONNECTION_ID, true, "root", true);

    private final RecordingMessenger messenger = new RecordingMessenger();
    private final SessionRegistry sessions = new SessionRegistry(0);

    @AutoClose
    private final PeerSessions peers = new PeerSessions(sessions, messenger, () -> true);

    @Test
    void killWaitsForANodeThatHasReceivedTheSessionAfterItsFirstAnswer() {
        CompletableFuture<KillOutcome> outcome = peers.killSession(REQUEST);
        long requestId = messenger.sentMessages.remove().requestId();

        receiveAnswer(1, requestId, KillOutcome.NOT_FOUND);
        receiveAnswer(1, requestId, null);
        receiveAnswer(2, requestId, KillOutcome.NOT_FOUND);
        receiveAnswer(1, requestId, KillOutcome.KILLED);

        assertThat(outcome).isCompletedWithValue(KillOutcome.KILLED);
    }

    @Test
    void nodeReportsThatItsAnswerIsPendingDuringAMove() {
        sessions.recordDeparture(CONNECTION_ID, "clerk");

        messenger.receiveMessage(1, new Message(5, REQUEST, null, List.of()));

        assertThat(messenger.sentMessages).containsExactly(new Message(5, null, null, List.of()));
    }

    @Test
    void exceptionOfASessionDoesNotLeaveTheMessageHandler() {
        try (var database = new TestDatabase()) {
            Client delegate = database.connect().callSession(Session::getClient);
            Client client = Reflection.newProxy(Client.class, (_, method, arguments) -> {
                if (method.getName().equals("disconnect")) {
                    throw new RejectedExecutionException("the event loop has shut down");
                }
                return method.invoke(delegate, arguments);
            });
            sessions.register(database.getEngine().openSession(client, CONNECTION_ID));

            messenger.receiveMessage(
                    1, new Message(5, new KillRequest(CONNECTION_ID, false, "root", true), null, List.of()));

            assertThat(messenger.sentMessages).containsExactly(new Message(5, null, KillOutcome.NOT_FOUND, List.of()));
        }
    }

    private void receiveAnswer(int senderId, long requestId, @Nullable KillOutcome outcome) {
        messenger.receiveMessage(senderId, new Message(requestId, null, outcome, List.of()));
    }

    private static final class RecordingMessenger implements PeerMessenger {
        private final BlockingQueue<Message> sentMessages = new LinkedBlockingQueue<>();
        private BiConsumer<Integer, byte[]> handler = (_, _) -> {};

        @Override
        public List<Integer> getPeerIds() {
            return List.of(1, 2);
        }

        @Override
        public boolean isReachable(int memberId) {
            return true;
        }

        @Override
        public void sendMessage(int memberId, byte[] payload) {
            sentMessages.add(CatalogCodec.decodeRecord(payload, Message.class));
        }

        @Override
        public void setMessageHandler(BiConsumer<Integer, byte[]> handler) {
            this.handler = handler;
        }

        void receiveMessage(int senderId, Message message) {
            handler.accept(senderId, CatalogCodec.encodeRecord(message));
        }
    }
}
