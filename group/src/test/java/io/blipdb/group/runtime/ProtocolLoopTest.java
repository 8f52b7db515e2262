package io.blipdb.group.runtime;

import static io.blipdb.group.transport.TrafficClass.BULK;
import static io.blipdb.group.transport.TrafficClass.CONTROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.transport.Transport;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ProtocolLoopTest {
    private final List<LoopbackMember> members = new ArrayList<>();

    @TempDir
    Path directory;

    private X509Bundle authority;
    private LoopbackMember first;
    private LoopbackMember second;

    @BeforeEach
    void startMembers() throws Exception {
        authority = createAuthority();
        first = startMember(0, "node0", authority);
        second = startMember(1, "node1", authority);
        second.setPeer(0, first.loop.getPort());
    }

    @AfterEach
    void stopMembers() {
        members.forEach(LoopbackMember::close);
    }

    @Test
    void largestFrameArrivesIntactEvenIfOnlyTheHigherIdKnowsAnAddress() throws Exception {
        byte[] frame = new byte[Transport.MAX_FRAME_BYTES];
        new Random(1).nextBytes(frame);

        first.sendUntilReceived(second, BULK, frame);

        assertThat(second.frames).allSatisfy(received -> assertThat(received).isEqualTo(frame));
    }

    @ParameterizedTest
    @ValueSource(ints = {2047, 2048, 100_000, 512 << 10, (512 << 10) + 1})
    void compressibleFrameArrivesIntact(int sizeBytes) throws Exception {
        byte[] frame = new byte[sizeBytes];
        var random = new Random(1);
        for (int index = 0; index < sizeBytes; index += 16) {
            frame[index] = (byte) random.nextInt();
        }

        first.sendUntilReceived(second, BULK, frame);

        assertThat(second.frames).allSatisfy(received -> assertThat(received).isEqualTo(frame));
    }

    @Test
    void pacedLoopPreemptsOnlyIfItIsPrioritized() throws Exception {
        var raisedThreadName = new CompletableFuture<String>();
        first.batchingIntervalNanos = 1_000_000;
        first.awaitTicks(2);
        assertThat(readLoopPolicy(first)).as("SCHED_BATCH").isEqualTo("3");

        first.loop.prioritizeThreads(
                () -> raisedThreadName.complete(Thread.currentThread().getName()));
        assertThat(raisedThreadName.get()).isEqualTo("group");
        first.awaitTicks(2);

        assertThat(readLoopPolicy(first)).as("SCHED_OTHER").isEqualTo("0");
    }

    @Test
    void silentConnectionsAreReplaced() throws Exception {
        try (StallingProxy proxy = new StallingProxy(second.loop.getPort())) {
            second.loop.execute(() -> second.loop.getTransport().setPeers(List.of()));
            first.setPeer(1, proxy.getPort());
            for (byte round = 0; round < 3; round++) {
                first.sendUntilReceived(second, BULK, new byte[] {round});
                second.sendUntilReceived(first, CONTROL, new byte[] {round});
                proxy.stallExistingConnections();
            }
        }
    }

    @Test
    void certificateOfAnotherClusterOrAnotherMemberIsRefused() throws Exception {
        first.close();

        assertIsRefused(startMember(0, "node0", createAuthority()));
        assertIsRefused(startMember(0, "node2", authority));
    }

    @Test
    void certificateThatWasAcceptedBeforeTheMembersWereKnownIsCheckedWithThem() throws Exception {
        first.close();
        second.loop.execute(() -> second.loop.getTransport().setPeers(List.of()));
        LoopbackMember impostor = startMember(0, "node2", authority);
        impostor.setPeer(1, second.loop.getPort());
        impostor.sendUntilReceived(second, CONTROL, new byte[] {2});

        second.setPeer(0, impostor.loop.getPort());
        second.awaitTicks(20);
        second.frames.clear();

        assertIsRefused(impostor);
    }

    @Test
    void certificateOfARouterIsRefusedForAnUnlistedMemberId() throws Exception {
        first.close();
        second.loop.execute(() -> second.loop.getTransport().setPeers(List.of()));

        assertIsRefused(startMember(0, "router1,OU=router", authority));
    }

    @Test
    void secondProcessOfAMemberIsRefusedUntilTheFirstStops() throws Exception {
        first.setPeer(1, second.loop.getPort());
        second.sendUntilReceived(first, CONTROL, new byte[] {1});
        LoopbackMember duplicate = startMember(0, "node0", authority);

        assertIsRefused(duplicate);

        first.close();
        duplicate.sendUntilReceived(second, CONTROL, new byte[] {2});
    }

    @Test
    void transferPathCarriesRequestsAndRepliesOffTheGroupThread() throws Exception {
        byte[] chunk = new byte[1 << 20];
        new Random(1).nextBytes(chunk);
        var threadName = new CompletableFuture<String>();
        var reply = new CompletableFuture<byte[]>();
        first.setPeer(1, second.loop.getPort());
        first.loop.getTransferPath().setReceiver((senderId, _) -> {
            threadName.complete(Thread.currentThread().getName());
            first.loop.getTransferPath().trySend(senderId, chunk);
        });
        second.loop.getTransferPath().setReceiver((_, payload) -> reply.complete(payload));

        while (!reply.isDone()) {
            second.loop.getTransferPath().trySend(0, new byte[] {1});
            second.awaitTicks(20);
        }

        assertThat(reply.get()).isEqualTo(chunk);
        assertThat(threadName.get()).startsWith("peer-transfer");
    }

    @Test
    void transferPathAcceptsAnUnlistedMemberThatIsConnected() throws Exception {
        second.loop.execute(() -> second.loop.getTransport().setPeers(List.of()));
        first.setPeer(1, second.loop.getPort());
        first.sendUntilReceived(second, CONTROL, new byte[] {1});
        var senderId = new CompletableFuture<Integer>();
        second.loop.getTransferPath().setReceiver((id, _) -> senderId.complete(id));

        for (int attempt = 0; attempt < 600 && !senderId.isDone(); attempt++) {
            first.loop.getTransferPath().trySend(1, new byte[] {1});
            first.awaitTicks(20);
        }

        assertThat(senderId).isCompletedWithValue(0);
    }

    @Test
    void transferPathRefusesACertificateThatNamesNoMember() throws Exception {
        LoopbackMember unknownMember = startMember(0, "node7", authority);
        second.loop.getTransferPath().setReceiver((_, payload) -> second.frames.add(payload));
        unknownMember.setPeer(1, second.loop.getPort());

        for (int attempt = 0; attempt < 300; attempt++) {
            unknownMember.loop.getTransferPath().trySend(1, new byte[] {1});
            unknownMember.awaitTicks(1);
        }

        assertThat(second.frames).isEmpty();
    }

    @Test
    void exceptionFromTheProtocolIsReportedAsFatal() throws Exception {
        first.setPeer(1, second.loop.getPort());
        while (!second.failure.isDone()) {
            first.sendFrame(1, CONTROL, new byte[0]);
            first.awaitTicks(10);
        }

        assertThat(second.failure.get()).hasMessage("empty frame");
    }

    private static String readLoopPolicy(LoopbackMember member) throws Exception {
        var task = new FutureTask<>(WakeUpPreemptionTest::readPolicy);
        member.loop.execute(task);
        return task.get();
    }

    private void assertIsRefused(LoopbackMember member) throws InterruptedException {
        member.setPeer(1, second.loop.getPort());
        for (int attempt = 0; attempt < 10; attempt++) {
            member.sendFrame(1, CONTROL, new byte[] {1});
            member.awaitTicks(10);
        }
        assertThat(second.frames).isEmpty();
    }

    private LoopbackMember startMember(int id, String certificateName, X509Bundle issuer) throws Exception {
        members.add(new LoopbackMember(id, certificateName, issuer, authority, directory));
        return members.getLast();
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }
}
