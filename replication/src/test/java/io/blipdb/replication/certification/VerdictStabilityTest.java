package io.blipdb.replication.certification;

import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.memory.MemoryStore;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VerdictStabilityTest {
    private final Random random = new Random(1);

    /** A failure means that two releases would disagree in a rolling upgrade. Add a cluster version, not a new hash. */
    @Test
    void writesetsAndVerdictsOfClusterVersionOneNeverChange() {
        var certifier = new Certifier(new Rows(), 16 << 10);
        var batch = new MutationBatch(new MemoryStore()::write, new MemoryStore()::createSnapshot);
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(ConflictWindow.DEFAULT_CAPACITY_BYTES);
        Set<Verdict.Outcome> outcomes = EnumSet.noneOf(Verdict.Outcome.class);

        for (long seqno = 1; seqno <= 20_000; seqno++) {
            byte[] payload = encodeRandomWriteset(seqno);
            Verdict.Outcome outcome = certifier
                    .certifyWriteset(seqno, Writeset.decode(payload), batch)
                    .outcome();
            hasher.putBytes(payload).putInt(outcome.ordinal());
            outcomes.add(outcome);
        }

        assertThat(outcomes)
                .containsExactly(Verdict.Outcome.COMMITTED, Verdict.Outcome.CONFLICT, Verdict.Outcome.TOO_OLD);
        assertThat(hasher.putLong(certifier.getRunningHash()).hash().toString())
                .isEqualTo("62d8189cc716883a068a2c430615a821");
    }

    private byte[] encodeRandomWriteset(long seqno) {
        long lastSeenSeqno = Math.max(0, seqno - 1 - random.nextInt(150));
        var encoder = new WritesetEncoder(seqno, 256);
        for (int index = 0; index < 3; index++) {
            int id = 3 * random.nextInt(300) + index;
            AccessKind kind = AccessKind.values()[random.nextInt(AccessKind.SNAPSHOT_READ.ordinal())];
            long columnMask = random.nextBoolean() ? ColumnMask.ALL : ColumnMask.ofSlot(random.nextInt(2));
            byte[] end = random.nextInt(8) == 0 ? createKey(id + 5) : null;
            var access = new Access(kind, createKey(id), end, columnMask);
            switch (kind) {
                case WRITE, UNCERTIFIED_WRITE -> encoder.addWrite(access, end == null ? createRow(2) : null);
                case DELTA ->
                    encoder.addDelta(
                            new GuardedDelta(createKey(id), List.of(createRow(-1)), lastSeenSeqno, createRow(1)),
                            Rows.FIRST_COLUMN);
                default -> encoder.addRead(access);
            }
        }
        byte[] payload = encoder.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, lastSeenSeqno);
        return payload;
    }
}
