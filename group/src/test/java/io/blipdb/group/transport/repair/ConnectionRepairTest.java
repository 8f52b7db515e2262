package io.blipdb.group.transport.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** One direction of a connection in virtual time, with a TCP stream that the test can stall. */
class ConnectionRepairTest {
    private static final int TICK_MILLIS = 5;
    private static final int IDLE_TICK_COUNT = 2;

    private final Random random = new Random(1);
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final ByteArrayOutputStream delivered = new ByteArrayOutputStream();
    private final Queue<byte[]> tcpQueue = new ArrayDeque<>();
    private final List<ByteBuf> forwardDatagrams = new ArrayList<>();
    private final List<ByteBuf> returnDatagrams = new ArrayList<>();
    private final ConnectionRepair sender =
            new ConnectionRepair(0, 0, _ -> {}, datagram -> sendDatagram(datagram, forwardDatagrams));
    private final ConnectionRepair receiver = new ConnectionRepair(
            0,
            0,
            bytes -> delivered.writeBytes(ByteBufUtil.getBytes(bytes)),
            datagram -> sendDatagram(datagram, returnDatagrams));
    private boolean isTcpStalled;
    private int lossPercent;
    private long segmentBytes;
    private long nowMillis;

    @Test
    void healthyConnectionIsNotMirrored() {
        runForMillis(1000, 5000);

        assertThat(delivered.toByteArray()).isEqualTo(written.toByteArray());
        assertThat(segmentBytes).isZero();
    }

    @Test
    void everyByteArrivesOnceAndInOrderThroughStallsLossAndReordering() {
        lossPercent = 30;
        for (int cycle = 0; cycle < 5; cycle++) {
            isTcpStalled = true;
            runForMillis(200, 5000);
            int writtenBytes = written.size();
            runForMillis(40, 5000);
            assertThat(delivered.size()).isGreaterThanOrEqualTo(writtenBytes);
            isTcpStalled = false;
            runForMillis(20, 5000);
        }

        assertThat(delivered.toByteArray()).isEqualTo(written.toByteArray());
        assertThat(segmentBytes).isLessThan(3L * written.size());
        assertThat(sender.hasTcpFailed()).isFalse();
    }

    @Test
    void mirroringEndsAfterTcpHasRecovered() {
        isTcpStalled = true;
        runForMillis(100, 5000);
        isTcpStalled = false;
        runForMillis(600, 5000);
        segmentBytes = 0;
        runForMillis(500, 5000);

        assertThat(segmentBytes).isZero();
        assertThat(receiver.isLossy()).isFalse();
    }

    @Test
    void datagramsDoNotSustainAConnectionWhoseTcpStaysSilent() {
        isTcpStalled = true;
        runForMillis(3000, 1000);
        int deliveredBytes = delivered.size();
        runForMillis(500, 1000);

        assertThat(delivered.size()).isEqualTo(deliveredBytes);
        assertThat(sender.hasTcpFailed()).isTrue();
        assertThat(receiver.hasTcpFailed()).isTrue();
    }

    @Test
    void tcpAloneDeliversEverythingWhereDatagramsAreBlocked() {
        lossPercent = 100;
        isTcpStalled = true;
        runForMillis(1000, 5000);
        isTcpStalled = false;
        runForMillis(1, 5000);

        assertThat(delivered.toByteArray()).isEqualTo(written.toByteArray());
    }

    @Property(seed = "1")
    void invalidReportLeavesTheStreamIntact(
            @ForAll long receivedOffset, @ForAll long startOffset, @ForAll long endOffset, @ForAll byte[] packet) {
        runForMillis(1, 10);
        sender.onDatagram(new Datagram.Report(
                Datagram.TcpState.STALLED, receivedOffset, List.of(new ByteRange(startOffset, endOffset))));
        Datagram decoded = Datagram.readFrom(Unpooled.wrappedBuffer(packet));
        if (decoded != null) {
            sender.onDatagram(decoded);
        }
        runForMillis(1, 10);

        assertThat(delivered.toByteArray()).isEqualTo(written.toByteArray());
    }

    private void sendDatagram(Datagram datagram, List<ByteBuf> link) {
        segmentBytes += datagram instanceof Datagram.Segment segment ? segment.bytes().length : 0;
        if (random.nextInt(100) >= lossPercent) {
            link.add(Unpooled.buffer());
            datagram.writeTo(link.getLast());
        }
    }

    private void runForMillis(int durationMillis, int maxBytesPerMillisecond) {
        for (int step = 0; step < durationMillis; step++) {
            byte[] bytes = new byte[1 + random.nextInt(maxBytesPerMillisecond)];
            random.nextBytes(bytes);
            written.writeBytes(bytes);
            tcpQueue.add(bytes);
            sender.recordWrite(Unpooled.wrappedBuffer(bytes));
            while (!isTcpStalled && !tcpQueue.isEmpty()) {
                receiver.onTcpBytes(Unpooled.wrappedBuffer(tcpQueue.remove()));
            }
            nowMillis++;
            runIteration(receiver, forwardDatagrams);
            runIteration(sender, returnDatagrams);
        }
    }

    private void runIteration(ConnectionRepair repair, List<ByteBuf> datagrams) {
        Collections.shuffle(datagrams, random);
        datagrams.forEach(datagram -> repair.onDatagram(Objects.requireNonNull(Datagram.readFrom(datagram))));
        datagrams.clear();
        if (nowMillis % TICK_MILLIS == 0) {
            repair.onTick(IDLE_TICK_COUNT);
        }
        repair.flushOutput(MILLISECONDS.toNanos(nowMillis));
    }
}
