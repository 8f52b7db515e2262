package io.blipdb.replication.certification;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.blipdb.group.VersionRange;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.Keys;
import io.blipdb.replication.channel.ChannelRegistry;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.CapturedState;
import io.blipdb.storage.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides each writeset of the total order. Verdicts and mutations depend on the log alone: not on batch boundaries,
 * restarts, time or the node. One thread uses it.
 */
public final class Certifier {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final DeltaEvaluator deltaEvaluator;
    private final ConflictWindow window;
    private int clusterVersion = VersionRange.SUPPORTED.newest();
    private final ChannelRegistry channels = new ChannelRegistry();
    private final CatalogHistory catalogHistory = new CatalogHistory();
    private long catalogVersion;
    private long runningHash;

    public Certifier(DeltaEvaluator deltaEvaluator, long windowCapacityBytes) {
        this(deltaEvaluator, new ConflictWindow(windowCapacityBytes));
    }

    private Certifier(DeltaEvaluator deltaEvaluator, ConflictWindow window) {
        this.deltaEvaluator = deltaEvaluator;
        this.window = window;
    }

    /** Certifies {@code writeset} at {@code seqno} and, if it commits, appends its mutations to {@code batch}. */
    public Verdict certifyWriteset(long seqno, Writeset writeset, MutationBatch batch) {
        return certifyWriteset(seqno, writeset, null, batch);
    }

    /** {@code lockedAccess}, if present, conflicts with another transaction's lock, and so fails the writeset. */
    public Verdict certifyWriteset(long seqno, Writeset writeset, @Nullable Access lockedAccess, MutationBatch batch) {
        CommitTag tag = writeset.tag();
        var search = new ConflictSearch(window);
        Verdict verdict = tag == null || channels.admitsCommit(tag)
                ? checkAccesses(writeset, lockedAccess, search, batch)
                : Verdict.FENCED;
        if (verdict.outcome() == Verdict.Outcome.COMMITTED) {
            verdict = applyWriteset(seqno, writeset, search, batch);
        }
        if (tag != null && verdict.outcome() == Verdict.Outcome.COMMITTED) {
            channels.recordCommit(tag);
        }
        mixIntoHash(writeset.transactionId() + verdict.outcome().ordinal());
        advanceTo(seqno, batch);
        return verdict;
    }

    /** Moves past {@code seqno}. It is called directly for log entries that are not writesets. */
    public void advanceTo(long seqno, MutationBatch batch) {
        long previousSeqno = window.getCertifiedSeqno();
        checkArgument(seqno > previousSeqno, "Seqno %s does not follow seqno %s", seqno, previousSeqno);
        LockHistory.purgeGenerations(previousSeqno, seqno, batch);
        window.setCertifiedSeqno(seqno);
    }

    public ConflictWindow getWindow() {
        return window;
    }

    /** Returns the cluster version that applies to the next writeset. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    public void setClusterVersion(int clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    public ChannelRegistry getChannels() {
        return channels;
    }

    public CatalogHistory getCatalogHistory() {
        return catalogHistory;
    }

    public long getCatalogVersion() {
        return catalogVersion;
    }

    /** Returns a hash of the order, verdicts and delta results of all writesets so far. */
    public long getRunningHash() {
        return runningHash;
    }

    public int estimateEncodedBytes() {
        return window.estimateEncodedBytes();
    }

    public CapturedState captureState() {
        CapturedState capturedWindow = window.captureState();
        long capturedCatalogVersion = catalogVersion;
        long capturedHash = runningHash;
        CapturedState capturedChannels = clusterVersion >= VersionRange.VERSION_3 ? channels.captureState() : _ -> {};
        return writer -> {
            capturedWindow.writeTo(writer);
            capturedChannels.writeTo(writer.writeVarint(capturedCatalogVersion).writeLong(capturedHash));
        };
    }

    public static Certifier readFrom(BinaryReader reader, DeltaEvaluator deltaEvaluator, int clusterVersion) {
        var certifier = new Certifier(deltaEvaluator, ConflictWindow.readFrom(reader));
        certifier.clusterVersion = clusterVersion;
        certifier.catalogVersion = reader.readVarint();
        certifier.catalogHistory.restartAt(certifier.catalogVersion);
        certifier.runningHash = reader.readLong();
        if (clusterVersion >= VersionRange.VERSION_3) {
            certifier.channels.readFrom(reader);
        }
        return certifier;
    }

    private Verdict checkAccesses(
            Writeset writeset, @Nullable Access lockedAccess, ConflictSearch search, MutationBatch batch) {
        if (lockedAccess != null) {
            return new Verdict(Verdict.Outcome.CONFLICT, lockedAccess);
        }
        long lastSeenSeqno = writeset.lastSeenSeqno();
        ChainHeader chain = writeset.chain();
        Access conflict =
                writeset.findAccess(access -> !chain.coversAccess(access) && search.hasConflict(access, lastSeenSeqno));
        if (conflict == null && !chain.isEmpty()) {
            conflict = chain.findMismatch(batch);
        }
        if (conflict != null) {
            return new Verdict(Verdict.Outcome.CONFLICT, conflict);
        }
        return window.coversAllKeyspaces(lastSeenSeqno)
                        || writeset.findAccess(access -> !window.coversAccess(access, lastSeenSeqno)) == null
                ? Verdict.COMMITTED
                : Verdict.TOO_OLD;
    }

    private Verdict applyWriteset(long seqno, Writeset writeset, ConflictSearch search, MutationBatch batch) {
        List<Mutation> deltaResults = new ArrayList<>();
        List<Supplier<Mutation>> oversizedResults = new ArrayList<>();
        long remainingBytes = GuardedDelta.computeMaxResultBytes(writeset.deltas());
        for (GuardedDelta delta : writeset.deltas()) {
            Supplier<byte @Nullable []> evaluation = prepareEvaluation(delta, search, batch);
            byte[] value = evaluation.get();
            remainingBytes -= value == null ? 0 : value.length;
            if (value == null || (remainingBytes < 0 && clusterVersion >= VersionRange.VERSION_4)) {
                return new Verdict(Verdict.Outcome.CONFLICT, Access.ofKey(AccessKind.DELTA, delta.key(), 0));
            }
            mixIntoHash(Keys.hashKey(value));
            if (remainingBytes >= 0) {
                deltaResults.add(new Mutation.Put(delta.key(), value));
            } else {
                // Earlier versions commit results of any size, so those are computed again, one at a time.
                oversizedResults.add(() -> new Mutation.Put(delta.key(), requireNonNull(evaluation.get())));
            }
        }
        if (writeset.mutations() instanceof PreparedMutations prepared) {
            batch.applyPreparedWrite(prepared.getWrite());
            addMutations(seqno, prepared.getRemainingMutations(), batch);
        } else {
            addMutations(seqno, writeset.mutations(), batch);
        }
        addMutations(seqno, deltaResults, batch);
        for (Supplier<Mutation> result : oversizedResults) {
            addMutations(seqno, List.of(result.get()), batch);
            batch.releaseMutations();
        }
        LockHistory.recordLocks(writeset.accesses(), seqno, clusterVersion, batch);
        window.addWriteset(seqno, writeset.accesses());
        return Verdict.COMMITTED;
    }

    /** The result evaluates {@code delta} on its row as it is now, at any time before {@code batch} ends. */
    private Supplier<byte @Nullable []> prepareEvaluation(
            GuardedDelta delta, ConflictSearch search, MutationBatch batch) {
        Access read = Access.ofKey(AccessKind.READ, delta.key(), ColumnMask.ALL);
        if (window.coversAccess(read, delta.baseSeqno()) && !search.hasConflict(read, delta.baseSeqno())) {
            return delta::result;
        }
        Supplier<byte @Nullable []> row = batch.locateCurrentValue(delta.key());
        return () -> GuardedDelta.applySteps(deltaEvaluator, row.get(), delta.steps());
    }

    private void addMutations(long seqno, List<Mutation> mutations, MutationBatch batch) {
        for (Mutation mutation : mutations) {
            int keyspaceId = Keys.getKeyspaceId(mutation.key());
            if (keyspaceId == Keys.MAXIMUM_KEYSPACE_ID) {
                batch.addMaximumMutation(mutation);
            } else {
                batch.addMutation(mutation);
            }
            if (keyspaceId == Keys.CATALOG_KEYSPACE_ID) {
                catalogVersion = seqno;
                catalogHistory.recordMutation(seqno, mutation);
            }
        }
    }

    private void mixIntoHash(long value) {
        runningHash = Long.rotateLeft((runningHash ^ value) * HASH_MULTIPLIER, 31) + 1;
    }
}
