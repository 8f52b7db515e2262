package io.blipdb.replication.certification;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.Keys;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.testing.Rows;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ConflictWindowTest {
    private static final byte[] KEY_ALPHABET = {0, 1, 2, (byte) 0x7F, (byte) 0x80, (byte) 0xFF};
    private static final int CAPACITY_BYTES = 100_000;

    @Property(tries = 30)
    void windowAgreesWithALinearSearchWhereverItCoversTheAccess(@ForAll long seed) {
        var random = new Random(seed);
        var window = new ConflictWindow(CAPACITY_BYTES);
        List<Access> history = new ArrayList<>();
        for (int seqno = 1; seqno <= 2000; seqno++) {
            Access probe = createAccess(random);
            int sinceSeqno = Math.max(0, history.size() - random.nextInt(1 << random.nextInt(12)));
            boolean expected = history.subList(sinceSeqno, history.size()).stream()
                    .anyMatch(committed -> isConflict(probe, committed));
            if (window.coversAccess(probe, sinceSeqno) || !expected) {
                assertThat(window.hasConflict(probe, sinceSeqno)).isEqualTo(expected);
            }
            history.add(probe);
            window.addWriteset(seqno, List.of(probe));
        }
        assertThat(window.coversAllKeyspaces(0)).isFalse();
        assertThat(window.coversAllKeyspaces(1500)).isTrue();
    }

    /** An index outlives its first segments, and a conflict found in those would turn a TOO_OLD verdict into another. */
    @Test
    void purgedAccessCausesNoConflict() {
        var window = new ConflictWindow(CAPACITY_BYTES);
        var first = Access.ofKey(AccessKind.WRITE, Rows.createKey(1), 1);
        for (int seqno = 1; seqno <= 2000; seqno++) {
            window.addWriteset(seqno, List.of(Access.ofKey(AccessKind.WRITE, Rows.createKey(seqno), 1)));
            assertThat(window.hasConflict(first, 0)).isEqualTo(window.coversAccess(first, 0));
        }
        assertThat(window.coversAccess(first, 0)).isFalse();
    }

    @Test
    void conflictIsFoundAfterAnyNumberOfEntriesWithoutWrites() {
        var window = new ConflictWindow(CAPACITY_BYTES);
        var write = Access.ofKey(AccessKind.WRITE, Rows.createKey(1), 1);
        long previousSeqno = 0;
        for (long seqno : List.of(5L, 1L << 38, 1L << 39, (1L << 39) + 5, 1L << 50)) {
            assertThat(window.hasConflict(write, seqno - 1)).isFalse();
            window.addWriteset(seqno, List.of(write));
            assertThat(window.findConflict(write, previousSeqno)).isEqualTo(seqno);
            previousSeqno = seqno;
        }
    }

    @Property(tries = 10)
    void restoredWindowEvolvesLikeTheOriginal(@ForAll long seed) {
        var random = new Random(seed);
        var original = new ConflictWindow(CAPACITY_BYTES);
        var restored = new ConflictWindow(CAPACITY_BYTES);
        for (int seqno = 1; seqno <= 600; seqno++) {
            int accessCount = random.nextInt(random.nextInt(50) == 0 ? 600 : 8);
            List<Access> accesses = Stream.generate(() -> createAccess(random))
                    .limit(accessCount)
                    .toList();
            original.addWriteset(seqno, accesses);
            restored.addWriteset(seqno, accesses);
            if (random.nextInt(20) == 0) {
                restored = ConflictWindow.readFrom(new BinaryReader(encodeWindow(restored)));
                assertThat(encodeWindow(restored)).isEqualTo(encodeWindow(original));
            }
        }
    }

    @Property(tries = 2000)
    void damagedWritesetIsDecodedOrRejectedAsMalformed(@ForAll long seed) {
        var random = new Random(seed);
        var encoder = new WritesetEncoder(seed, 0);
        encoder.addWrite(Access.ofKey(AccessKind.WRITE, Rows.createKey(1), 6), new byte[9]);
        encoder.addDelta(new GuardedDelta(Rows.createKey(2), List.of(new byte[3]), 7, new byte[5]), 2);
        byte[] payload = encoder.toByteArray();
        payload[random.nextInt(payload.length)] = (byte) random.nextInt();
        try {
            assertThat(Writeset.decode(payload).accesses()).hasSizeLessThan(payload.length);
        } catch (RuntimeException failure) {
            assertThat(failure).isInstanceOfAny(IllegalArgumentException.class, BufferUnderflowException.class);
        }
    }

    private static boolean isConflict(Access probe, Access committed) {
        return probe.kind().conflictsAfter(probe.columnMask(), committed.kind(), committed.columnMask())
                && committed.kind() != AccessKind.READ
                && Arrays.compareUnsigned(probe.key(), committed.getExclusiveEnd()) < 0
                && Arrays.compareUnsigned(committed.key(), probe.getExclusiveEnd()) < 0;
    }

    private static byte[] encodeWindow(ConflictWindow window) {
        var writer = new BinaryWriter(0);
        window.captureState().writeTo(writer);
        return writer.toByteArray();
    }

    private static Access createAccess(Random random) {
        int keyspaceId = List.of(127, 255, 256).get(random.nextInt(3));
        AccessKind kind = AccessKind.CONSTANTS.get(random.nextInt(AccessKind.DELTA.ordinal() + 1));
        byte[] prefix = appendRandomBytes(Keys.getKeyspaceStart(keyspaceId), random.nextInt(20) == 0 ? 0 : 2, random);
        byte[] key = appendRandomBytes(prefix, random.nextInt(3), random);
        byte[] end = switch (random.nextInt(6)) {
            case 0 -> Keys.getPrefixEnd(prefix);
            case 1, 2 -> appendRandomBytes(prefix, random.nextInt(3), random);
            default -> key;
        };
        return new Access(kind, key, Arrays.compareUnsigned(key, end) < 0 ? end : null, random.nextInt(8));
    }

    private static byte[] appendRandomBytes(byte[] prefix, int byteCount, Random random) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + byteCount);
        for (int index = prefix.length; index < key.length; index++) {
            key[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
        }
        return key;
    }
}
