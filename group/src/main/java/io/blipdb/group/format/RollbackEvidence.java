package io.blipdb.group.format;

import io.blipdb.group.VersionRange;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a {@link Membership} records to expose rollbacks after the entries themselves are discarded and every process
 * has restarted. It is empty below cluster version 4.
 *
 * @param generations the voters' {@link Metadata#generation}, where that is not the first
 * @param epochStarts the earliest known committed positions of the last epochs, in ascending order
 * @param voterHistory recorded from cluster version 5 on
 * @param supersededMask the members, one bit per id, whose session a process on another disk or machine has ended less than
 *     the eviction timeout ago, so that the previous process may still serve; recorded from cluster version 5 on
 */
public record RollbackEvidence(
        List<DiskGeneration> generations,
        List<LogPosition> epochStarts,
        VoterHistory voterHistory,
        long supersededMask) {
    public static final RollbackEvidence EMPTY = new RollbackEvidence(List.of(), List.of(), VoterHistory.EMPTY, 0);

    /** The membership is part of every delivery position, so its size is bounded. */
    public static final int MAX_EPOCH_COUNT = 32;

    private static final int GENERATION_BYTES = 1 + 2 * Long.BYTES;

    /** The highest generation that one incarnation of a member has reported. */
    public record DiskGeneration(int memberId, long incarnation, long generation) {}

    public long getGeneration(int memberId, long incarnation) {
        for (DiskGeneration recorded : generations) {
            if (recorded.memberId() == memberId && recorded.incarnation() == incarnation) {
                return recorded.generation();
            }
        }
        return Metadata.FIRST_GENERATION;
    }

    /** Returns a position that proves that the history lacks {@code committed}, or {@link LogPosition#ZERO}. */
    public LogPosition findContradiction(LogPosition committed) {
        for (LogPosition start : epochStarts) {
            if (start.contradicts(committed)) {
                return start;
            }
        }
        return LogPosition.ZERO;
    }

    int getSizeBytes(int clusterVersion) {
        return 2 * Integer.BYTES
                + generations.size() * GENERATION_BYTES
                + epochStarts.size() * LogPosition.SIZE_BYTES
                + (hasVoterHistory(clusterVersion) ? voterHistory.getSizeBytes() + Long.BYTES : 0);
    }

    void writeTo(ByteBuffer target, int clusterVersion) {
        Buffers.writeList(
                target,
                generations,
                recorded -> target.put((byte) recorded.memberId())
                        .putLong(recorded.incarnation())
                        .putLong(recorded.generation()));
        Buffers.writeList(target, epochStarts, start -> start.writeTo(target));
        if (hasVoterHistory(clusterVersion)) {
            voterHistory.writeTo(target);
            target.putLong(supersededMask);
        }
    }

    static RollbackEvidence readFrom(ByteBuffer source, int clusterVersion) {
        return new RollbackEvidence(
                Buffers.readList(source, () -> new DiskGeneration(source.get(), source.getLong(), source.getLong())),
                Buffers.readList(source, () -> LogPosition.readFrom(source)),
                hasVoterHistory(clusterVersion) ? VoterHistory.readFrom(source) : VoterHistory.EMPTY,
                hasVoterHistory(clusterVersion) ? source.getLong() : 0);
    }

    static boolean hasVoterHistory(int clusterVersion) {
        return clusterVersion >= VersionRange.VERSION_5;
    }
}
