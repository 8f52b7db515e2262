package io.blipdb.group.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RoutingTransportTest {
    private final FakeMesh mesh = new FakeMesh(5);

    @Test
    void oneWayCutIsRelayedInBothDirectionsWithinSixtyMilliseconds() {
        assertThat(mesh.countHops(0, 1)).isEqualTo(1);
        mesh.pathChanges.clear();

        mesh.cutLinks((sender, receiver) -> sender == 0 && receiver == 1);
        mesh.advanceMillis(60);

        assertThat(mesh.countHops(0, 1)).isEqualTo(2);
        assertThat(mesh.countHops(1, 0)).isEqualTo(2);
        assertThat(mesh.pathChanges).containsExactlyInAnyOrder(List.of(0, 1), List.of(1, 0));
        Topology observed = mesh.getTransport(4).getTopology();
        assertThat(observed.getLinkState(0, 1)).isEqualTo(LinkState.SILENT);
        assertThat(observed.getLinkState(1, 0)).isEqualTo(LinkState.UP);
    }

    @Test
    void chainIsRelayedOverEveryHop() {
        mesh.cutLinks((sender, receiver) -> Math.abs(sender - receiver) > 1);
        mesh.advanceMillis(75);

        assertThat(mesh.countHops(0, 4)).isEqualTo(4);
        assertThat(mesh.getTransport(0).countDirectLinks(2)).isEqualTo(2);
        assertThat(mesh.getTransport(0).countDirectLinks(4)).isEqualTo(1);
    }

    @Test
    void multicastCrossesEachLinkOnceAndIsDeliveredOnlyToItsDestinations() {
        mesh.cutLinks((sender, receiver) -> Math.abs(sender - receiver) > 1);
        mesh.advanceMillis(75);

        assertThat(mesh.countHops(0, 1, 2, 3, 4)).isEqualTo(4);
        assertThat(mesh.countHops(1, 0, 2, 4)).isEqualTo(4);
    }

    @Test
    void framesKeepTheirRouteDuringAShortStallOnIt() {
        mesh.cutLinks((sender, receiver) -> Math.abs(sender - receiver) > 1);
        mesh.advanceMillis(500);

        mesh.cutLinks((sender, receiver) -> Math.abs(sender - receiver) > 1 || receiver == 0);
        mesh.advanceMillis(75);

        assertThat(mesh.getTransport(0).isReachable(4)).isFalse();
        assertThat(mesh.countHops(0, 4)).isEqualTo(4);
    }

    @Test
    void flappingLinkIsAvoidedUntilItStaysUp() {
        mesh.pathChanges.clear();
        for (int flap = 0; flap < 20; flap++) {
            mesh.cutLinks((sender, receiver) -> sender + receiver == 1);
            mesh.advanceMillis(200);
            mesh.cutLinks((_, _) -> false);
            mesh.advanceMillis(300);
        }
        assertThat(mesh.pathChanges).hasSize(2);
        assertThat(mesh.countHops(0, 1)).isEqualTo(2);

        mesh.advanceMillis(4000);
        assertThat(mesh.countHops(0, 1)).isEqualTo(1);
    }

    @Test
    void isolatedMemberIsUnreachableAndUsesItsDirectLinksRightAfterTheHeal() {
        mesh.cutLinks((sender, receiver) -> sender == 0 || receiver == 0);
        mesh.advanceMillis(1000);
        assertThat(mesh.getTransport(1).getTopology().isReachable(0)).isFalse();
        assertThat(mesh.getTransport(1).countDirectLinks(0)).isZero();
        assertThat(mesh.getTransport(1).isStalled(0, TrafficClass.CONTROL)).isTrue();
        mesh.pathChanges.clear();

        mesh.cutLinks((_, _) -> false);
        mesh.advanceMillis(30);

        assertThat(mesh.getTransport(1).countDirectLinks(0)).isEqualTo(4);
        assertThat(mesh.pathChanges).contains(List.of(1, 0), List.of(0, 1));
    }

    @Test
    void ownPauseIsNotTakenForSilence() {
        mesh.pathChanges.clear();
        mesh.pauseAllMembers(8000);
        mesh.advanceMillis(100);

        assertThat(mesh.pathChanges).isEmpty();
    }

    @Test
    void restartedMemberReplacesTheReportOfItsEarlierProcess() {
        mesh.cutLinks((sender, receiver) -> sender == 1 && receiver == 0);
        mesh.advanceMillis(100);

        mesh.cutLinks((sender, receiver) -> sender == 2 && receiver == 0);
        mesh.restartMember(0);
        mesh.advanceMillis(100);

        assertThat(mesh.countHops(1, 0)).isEqualTo(1);
        assertThat(mesh.countHops(2, 0)).isEqualTo(2);
    }

    @Property(tries = 5000, seed = "1")
    void arbitraryPacketIsHandledOrRejectedAsMalformed(@ForAll byte[] packet) {
        try {
            mesh.getTransport(0).onPacket(1, TrafficClass.CONTROL, ByteBuffer.wrap(packet));
        } catch (MalformedPacketException e) {
            assertThat(e.getMessage()).isNotBlank();
        }
        mesh.getTransport(0).onTick(0);
    }
}
