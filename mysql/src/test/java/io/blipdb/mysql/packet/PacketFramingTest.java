package io.blipdb.mysql.packet;

import static io.blipdb.mysql.packet.PacketWriter.MAX_PAYLOAD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.replication.MemoryPool;
import io.blipdb.sql.executor.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacketFramingTest {
    @ParameterizedTest
    @ValueSource(
            ints = {0, 1, 300, MAX_PAYLOAD_BYTES - 1, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES + 1, 2 * MAX_PAYLOAD_BYTES})
    void payloadSurvivesSplittingAndArbitraryReadBoundaries(int sizeBytes) {
        Random random = new Random(sizeBytes);
        byte[] payload = new byte[sizeBytes];
        random.nextBytes(payload);
        ByteBuf stream = encodePayload(payload);
        PacketAssembler assembler =
                new PacketAssembler(new InputBudget(new MemoryAccount(new MemoryPool(Long.MAX_VALUE))));
        byte[] assembled = null;
        while (stream.isReadable()) {
            assertThat(assembled).isNull();
            int readBytes = Math.min(stream.readableBytes(), 1 + random.nextInt(random.nextBoolean() ? 3 : 1 << 20));
            assembled = assembler.readPayload(stream.readSlice(readBytes), sizeBytes);
        }
        assertThat(Arrays.equals(assembled, payload)).isTrue();
        assertThat(assembler.getLastSequenceId()).isEqualTo(sizeBytes / MAX_PAYLOAD_BYTES);
    }

    @Test
    void largeRequestsShareOneMemoryLimitThatSmallOnesIgnore() {
        MemoryPool pool = new MemoryPool(3 << 20);
        InputBudget first = new InputBudget(new MemoryAccount(pool));
        InputBudget second = new InputBudget(new MemoryAccount(pool));
        first.reserveBytes(1 << 20);
        assertThatThrownBy(() ->
                        new PacketAssembler(second).readPayload(encodePayload(new byte[1 << 20]), MAX_PAYLOAD_BYTES))
                .hasMessageContaining("input buffer limit");
        assertThat(new PacketAssembler(new InputBudget(new MemoryAccount(pool)))
                        .readPayload(encodePayload(new byte[1000]), MAX_PAYLOAD_BYTES))
                .hasSize(1000);
        first.releaseAll();
        second.releaseAll();
        assertThat(pool.getAvailableBytes()).isEqualTo(3 << 20);
    }

    private static ByteBuf encodePayload(byte[] payload) {
        PacketWriter writer = new PacketWriter();
        writer.startPacket();
        writer.writeBytes(payload);
        writer.endPacket();
        return Unpooled.wrappedBuffer(writer.toByteArray());
    }
}
