package io.blipdb.sql.executor.write.sequence;

import com.google.common.primitives.UnsignedLongs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of which sequence owns which AUTO_INCREMENT values of a table. A reservation only appends
 * ranges, so a value never changes its owner, and an old copy of the record is safe to use. All values are unsigned.
 *
 * @param version the number of changes so far
 * @param generation the number of times that the reserved values ran low
 * @param end the lowest value that is not reserved
 * @param lookahead the number of values that the last reservation kept ready beyond those that were needed
 * @param owners the sequences that share the next range
 */
public record Reservations(
        long version, long generation, long end, long lookahead, List<Owner> owners, List<SharedRange> ranges) {
    public static final Reservations EMPTY = new Reservations(0, 0, 0, 0, List.of(), List.of());

    /** Up to this value nothing is reserved ahead, so an installer gets 1, 2, 3 even if its session changes nodes. */
    static final long MAX_EXACT_VALUE = 32;

    private static final long MIN_LOOKAHEAD = 16;
    private static final long MIN_LOOKAHEAD_CYCLE_COUNT = 2;
    private static final long CYCLES_PER_WAITING_STATEMENT = 8;

    /** Each owner adds a chunk to a cycle, so a range must grow with the owners to last equally long. */
    private static final long MAX_LOOKAHEAD_PER_OWNER = 1 << 17;

    /** The lookahead is lost when a node restarts, so it may be at most this fraction of the column's range. */
    private static final long MIN_LOOKAHEADS_PER_COLUMN_RANGE = 4096;

    /** An owner that generates nothing for this many generations loses its share, so that ids become dense again. */
    private static final long OWNER_LIFETIME_GENERATIONS = 4;

    private static final int MAX_RANGE_COUNT = 4;

    /**
     * A sequence that uses the table.
     *
     * @param token identifies the sequence in one process, since a restarted node has forgotten what it generated
     * @param chunkSize the number of consecutive values that its usual statements need
     */
    record Owner(int memberId, long token, long chunkSize, long renewalGeneration) {}

    /**
     * What a sequence needs.
     *
     * @param minimum the lowest value that it can still generate; the counter is raised to at least this
     * @param statementCount the number of its statements that are waiting
     * @param valueCount the number of values that they need together
     * @param maxValue the maximum of the column
     */
    public record Request(
            long token, long minimum, int statementCount, long valueCount, long chunkSize, long maxValue) {
        Request withoutStatements() {
            return new Request(token, minimum, 0, 0, chunkSize, maxValue);
        }
    }

    /** Returns the lowest {@code valueCount} consecutive values of {@code token} from {@code minimum} on, or null. */
    @Nullable
    ValueBlock findValues(long token, long minimum, long valueCount) {
        for (SharedRange range : ranges) {
            ValueBlock values = range.findValues(token, minimum, valueCount);
            if (values != null) {
                return values;
            }
        }
        return null;
    }

    /** Returns whether the sequence of {@code token}, at {@code minimum}, should reserve before it has to wait. */
    boolean needsRefresh(long token, long minimum) {
        return lookahead > 0 && (isRunningLow(minimum) || needsRenewal(token));
    }

    /**
     * Returns the record after {@code request} of the node {@code memberId}, or this one if it suffices.
     *
     * @param counter the table's counter, which is above {@link #end} if DDL or a node of release 0.1.0 has raised it
     */
    public Reservations reserve(Request request, long counter, int memberId, IntPredicate isMemberInView) {
        if (canServeStatements(request)) {
            return reserve(request.withoutStatements(), counter, memberId, isMemberInView);
        }
        boolean isExtended = request.valueCount() > 0 || isRunningLow(request.minimum());
        if (!isExtended && !needsRenewal(request.token())) {
            return this;
        }
        List<Owner> newOwners = renewOwner(request, memberId, isMemberInView);
        if (!isExtended) {
            return new Reservations(version + 1, generation, end, lookahead, newOwners, ranges);
        }
        List<SharedRange> newRanges = new ArrayList<>(ranges);
        ValueBlock exclusive = ValueBlock.ofSize(UnsignedLongs.max(counter, request.minimum()), request.valueCount());
        appendRange(newRanges, new SharedRange(exclusive, 1, List.of(request.token())));
        if (UnsignedLongs.compare(exclusive.end() - 1, MAX_EXACT_VALUE) <= 0) {
            return new Reservations(version + 1, generation, exclusive.end(), 0, List.of(), newRanges);
        }

        // All owners move past the exclusive values, and never use the rest of the previous range.
        boolean skipsValues =
                request.valueCount() > 0 && !isSoleOwner(request.token()) && !isRunningLow(request.minimum());
        boolean isConsumed = !skipsValues && UnsignedLongs.compare(request.minimum(), end) <= 0;
        long chunkSize = newOwners.stream().mapToLong(Owner::chunkSize).max().orElseThrow();
        long newLookahead = limitLookahead(
                Math.clamp(
                        isConsumed ? lookahead * 2 : lookahead / 4,
                        MIN_LOOKAHEAD,
                        MAX_LOOKAHEAD_PER_OWNER * newOwners.size()),
                chunkSize * newOwners.size(),
                request.statementCount(),
                request.maxValue());
        ValueBlock shared = ValueBlock.ofSize(exclusive.end(), newLookahead);
        appendRange(
                newRanges,
                new SharedRange(
                        shared, chunkSize, newOwners.stream().map(Owner::token).toList()));
        return new Reservations(
                version + 1, generation + (isConsumed ? 1 : 0), shared.end(), newLookahead, newOwners, newRanges);
    }

    /**
     * Returns whether another node has reserved for the statements of {@code request} while it waited for the counter's
     * lock. The margin grows with the waiting statements, so a node that keeps missing short ranges gets exclusive values.
     */
    private boolean canServeStatements(Request request) {
        if (request.valueCount() == 0) {
            return false;
        }
        long margin = CYCLES_PER_WAITING_STATEMENT * request.valueCount() * owners.size();
        long meanValueCount = Math.ceilDiv(request.valueCount(), request.statementCount());
        return findValues(
                        request.token(),
                        ValueBlock.ofSize(request.minimum(), margin).end(),
                        meanValueCount)
                != null;
    }

    private boolean isRunningLow(long minimum) {
        return UnsignedLongs.compare(ValueBlock.ofSize(minimum, lookahead / 2).end(), end) > 0;
    }

    private boolean isSoleOwner(long token) {
        return owners.size() == 1 && owners.getFirst().token() == token;
    }

    private boolean needsRenewal(long token) {
        for (Owner owner : owners) {
            if (owner.token() == token) {
                return generation - owner.renewalGeneration() >= OWNER_LIFETIME_GENERATIONS / 2;
            }
        }
        return false;
    }

    private List<Owner> renewOwner(Request request, int memberId, IntPredicate isMemberInView) {
        List<Owner> newOwners = new ArrayList<>(owners);
        newOwners.removeIf(owner -> owner.memberId() == memberId
                || !isMemberInView.test(owner.memberId())
                || generation - owner.renewalGeneration() >= OWNER_LIFETIME_GENERATIONS);
        newOwners.add(new Owner(memberId, request.token(), request.chunkSize(), generation));
        newOwners.sort(Comparator.comparingInt(Owner::memberId));
        return newOwners;
    }

    /**
     * The waiting statements arrived during one reservation. Without room for several times as many on every node, each
     * node's reservation would skip the range of the previous one, and no statement would ever stop waiting.
     */
    private static long limitLookahead(long proposed, long cycleSize, long waitingCount, long maxValue) {
        long demand =
                Math.max(MIN_LOOKAHEAD_CYCLE_COUNT, CYCLES_PER_WAITING_STATEMENT * (waitingCount - 1)) * cycleSize;
        long limited =
                Math.min(Math.max(proposed, demand), Long.divideUnsigned(maxValue, MIN_LOOKAHEADS_PER_COLUMN_RANGE));
        return limited < cycleSize ? 0 : limited;
    }

    private static void appendRange(List<SharedRange> ranges, SharedRange range) {
        if (range.values().getSize() == 0) {
            return;
        }
        SharedRange merged = ranges.isEmpty() ? null : ranges.getLast().mergeWith(range);
        if (merged != null) {
            ranges.set(ranges.size() - 1, merged);
            return;
        }
        ranges.add(range);
        if (ranges.size() > MAX_RANGE_COUNT) {
            ranges.removeFirst();
        }
    }
}
