package io.blipdb.replication.lock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.certification.Certifier;
import io.blipdb.replication.certification.MutationBatch;
import io.blipdb.replication.certification.Verdict;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.testing.Rows;
import io.blipdb.storage.memory.MemoryStore;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Replays logs of cluster version 5, and compares the grants, the queue order, the victims and the verdicts with the digests that
 * the classes of release 0.4.0 compute for them. A failure means that an upgraded member would diverge, so never update a digest.
 */
class Version5DecisionsTest {
    private final Hasher hasher = Hashing.murmur3_128().newHasher();
    private final Set<Object> resultKinds = new HashSet<>();
    private final MemoryStore store = new MemoryStore();
    private RandomLockLog log;
    private LockTable table;
    private SharedLockTable sharedTable;
    private Certifier certifier;
    private MutationBatch batch;
    private long seqno;

    @Test
    void contendedLogsHaveTheirReleasedResults() {
        for (int seed = 0; seed < 1000; seed++) {
            replayContendedLog(seed);
        }

        assertThat(resultKinds)
                .contains(Verdict.Outcome.COMMITTED, Verdict.Outcome.CONFLICT, Verdict.Outcome.TOO_OLD)
                .contains(LockEvent.Deadlocked.class, LockEvent.TableLocked.class, LockEvent.WaitRevoked.class);
        assertThat(hasher.hash().toString()).isEqualTo("78dbce4da1f4a66a070a4d74eee83145");
    }

    @Test
    void logsThatFillTheTableHaveTheirReleasedResults() {
        for (int seed = 0; seed < 2; seed++) {
            startLog(seed, KeyLocks.DEFAULT_BUCKET_COUNT);
            for (int index = 0; index < 12; index++) {
                applyCommands(List.of(log.createLargeRequest(100 + index, index, seed == 1)), 0);
                applyRandomEntry();
            }
            recordTable();
        }

        assertThat(resultKinds).contains(LockEvent.TableFull.class);
        assertThat(hasher.hash().toString()).isEqualTo("3f16c047ecf241d56dd4258fc8cd1483");
    }

    void replayContendedLog(long seed) {
        startLog(seed, 2 << seed % 12);
        for (int index = 0; index < log.getEntryCount(); index++) {
            applyRandomEntry();
            if (index % 8 == 7) {
                recordTable();
            }
        }
        hasher.putLong(certifier.getRunningHash());
    }

    private void startLog(long seed, int bucketCount) {
        log = new RandomLockLog(seed);
        table = new LockTable(bucketCount, this::recordEvent);
        sharedTable = new SharedLockTable(table);
        sharedTable.setClusterVersion(VersionRange.VERSION_5);
        certifier = new Certifier(new Rows(), 2 << 10);
        certifier.setClusterVersion(VersionRange.VERSION_5);
        batch = new MutationBatch(_ -> {}, store::createSnapshot);
        seqno = 0;
    }

    private void applyRandomEntry() {
        long transactionId = log.chooseTransactionId(table);
        int choice = log.nextInt(200);
        if (choice == 0) {
            sharedTable.retainMembers(List.of(0, 1 + log.nextInt(2)), ++seqno);
        } else if (choice < 25) {
            certifyWriteset(Writeset.decode(log.createWriteset(transactionId, ++seqno)));
        } else {
            applyCommands(log.createCommands(transactionId, seqno + 1, table), (int) transactionId % 3);
        }
    }

    private void applyCommands(List<LockCommand> commands, int memberId) {
        List<LockCommand> decoded = LockEntryFormat.decodeEntry(LockEntryFormat.encodeEntry(commands));
        sharedTable.applyCommands(decoded, memberId, ++seqno, certifier.getWindow()::hasConflict);
    }

    private void certifyWriteset(Writeset writeset) {
        Verdict.Outcome outcome = certifier
                .certifyWriteset(seqno, writeset, sharedTable.findLockedAccess(writeset), batch)
                .outcome();
        if (outcome == Verdict.Outcome.COMMITTED && !writeset.chain().keepsLocks()) {
            sharedTable.releaseCommitted(writeset.transactionId(), seqno);
        }
        resultKinds.add(outcome);
        hasher.putInt(outcome.ordinal());
    }

    private void recordEvent(int memberId, LockEvent event) {
        resultKinds.add(event.getClass());
        var writer =
                new BinaryWriter(64).writeVarint(seqno).writeVarint(memberId).writeLong(event.transactionId());
        switch (event) {
            case LockEvent.Queued queued -> LockEntryFormat.writeLock(writer, queued.lock());
            case LockEvent.Answered answered -> writer.writeBoolean(answered.isGranted());
            case LockEvent.TableLocked locked -> LockEntryFormat.writeLock(writer, locked.tableWait());
            case LockEvent.Deadlocked deadlocked ->
                LockEntryFormat.writeLock(writer.writeBoolean(deadlocked.isAmongStatements()), deadlocked.lock());
            default -> {}
        }
        hasher.putString(event.getClass().getSimpleName(), UTF_8).putBytes(writer.toByteArray());
    }

    /** The state of a holder includes its locks in the order of their grants, and the position of its request. */
    private void recordTable() {
        var writer = new BinaryWriter(1024).writeVarint(table.getScheduler().arrivalCount);
        table.getHolders().stream()
                .sorted(Comparator.comparingLong(holder -> holder.transactionId))
                .forEach(holder -> LockTableFormat.captureHolder(holder).writeTo(writer));
        hasher.putBytes(writer.toByteArray());
    }
}
