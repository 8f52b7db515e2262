package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.replication.certification.MutationBatch;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.certification.WritesetEncoder;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.memory.MemoryStore;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Certifies small writesets on the path of large ones too, which first tests the spans of their accesses. */
class LargeWritesetVerdictTest {
    private static final int ROW_COUNT = 12;
    private static final int TRANSACTION_COUNT = 4;
    private static final int ENTRY_COUNT = 40;

    private final Random random = new Random(1);

    private static final class Node {
        private final SharedLockTable table = new SharedLockTable(new LockTable(2, (_, _) -> {}));
        private final Certifier certifier = new Certifier(new Rows(), 2 << 10);
        private final MutationBatch batch = new MutationBatch(_ -> {}, new MemoryStore()::createSnapshot);

        Verdict.Outcome certifyWriteset(Writeset writeset, long seqno) {
            Verdict.Outcome outcome = certifier
                    .certifyWriteset(seqno, writeset, table.findLockedAccess(writeset), batch)
                    .outcome();
            table.releaseCommitted(writeset.transactionId(), seqno);
            return outcome;
        }
    }

    @Test
    void verdictsDoNotDependOnTheSizeOfTheWriteset() {
        Multiset<Verdict.Outcome> outcomes = EnumMultiset.create(Verdict.Outcome.class);
        for (int round = 0; round < 1000; round++) {
            var decodingNode = new Node();
            var indexingNode = new Node();
            for (long seqno = 1; seqno <= ENTRY_COUNT; seqno++) {
                long id = random.nextInt(TRANSACTION_COUNT);
                if (random.nextBoolean()) {
                    List<Lock> locks =
                            Stream.generate(this::createLock).limit(2).toList();
                    List<LockCommand> commands =
                            List.of(new LockCommand.Acquire(id, 1, OwnerIdentity.NONE, false, locks));
                    for (Node node : List.of(decodingNode, indexingNode)) {
                        node.table.applyCommands(commands, 0, seqno, (_, _) -> false);
                    }
                    continue;
                }
                byte[] payload = createWriteset(id, Math.max(0, seqno - 1 - random.nextInt(1 + random.nextInt(30))));
                Verdict.Outcome expected = decodingNode.certifyWriteset(Writeset.decode(payload), seqno);
                outcomes.add(expected);

                assertThat(indexingNode.certifyWriteset(Writeset.decode(payload, 0), seqno))
                        .as("seqno %d of round %d", seqno, round)
                        .isEqualTo(expected);
            }
        }
        assertThat(outcomes.count(Verdict.Outcome.COMMITTED)).isGreaterThan(1000);
        assertThat(outcomes.count(Verdict.Outcome.CONFLICT)).isGreaterThan(1000);
    }

    private Lock createLock() {
        int row = random.nextInt(ROW_COUNT);
        RowLockMode mode = RowLockMode.values()[random.nextInt(RowLockMode.values().length)];
        return switch (random.nextInt(12)) {
            case 0, 1 -> Lock.ofAbsentKey(Rows.createKey(row));
            case 2 -> Lock.ofInsert(Rows.createKey(row));
            case 3, 4 -> Lock.ofRange(Rows.createKey(row), Rows.createKey(row + 1 + random.nextInt(ROW_COUNT)), mode);
            default -> Lock.ofKey(Rows.createKey(row), mode);
        };
    }

    private byte[] createWriteset(long transactionId, long lastSeenSeqno) {
        var encoder = new WritesetEncoder(transactionId, 0);
        AccessKind kind = AccessKind.values()[random.nextInt(AccessKind.SNAPSHOT_READ.ordinal())];
        for (int row : random.ints(0, ROW_COUNT)
                .distinct()
                .limit(1 + random.nextInt(3))
                .toArray()) {
            byte[] end = random.nextInt(6) == 0 ? Rows.createKey(row + 2) : null;
            var access = new Access(
                    kind, Rows.createKey(row), end, random.nextBoolean() ? ColumnMask.ALL : Rows.FIRST_COLUMN);
            switch (kind) {
                case WRITE, UNCERTIFIED_WRITE -> encoder.addWrite(access, end == null ? Rows.createRow(5) : null);
                case DELTA ->
                    encoder.addDelta(
                            new GuardedDelta(
                                    access.key(), List.of(Rows.createRow(1)), lastSeenSeqno, Rows.createRow(6)),
                            Rows.FIRST_COLUMN);
                default -> encoder.addRead(access);
            }
        }
        byte[] payload = encoder.toByteArray();
        WritesetEncoder.setLastSeenSeqno(payload, lastSeenSeqno);
        return payload;
    }
}
