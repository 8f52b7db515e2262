package io.blipdb.replication.lock;

import static io.blipdb.replication.lock.QueuedRequest.precedes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects locks of a {@link LockIndex}. Every condition but {@link #filterEntries} skips whole subtrees. */
final class LockSearch {
    private enum Relation {
        OVERLAPS,
        CONFLICTS,
        COVERS
    }

    private static final int ANY_MEMBER = -2;

    private final Lock probe;
    private final Relation relation;
    private @Nullable QueuedRequest lowerBound;
    private @Nullable QueuedRequest upperBound;
    private @Nullable LockHolder ignoredHolder;
    private int requiredMemberId = ANY_MEMBER;
    private int ignoredMemberId = ANY_MEMBER;
    private @Nullable Predicate<IndexedLock> categoryFilter;
    private @Nullable Predicate<IndexedLock> entryFilter;
    private @Nullable Predicate<LockTree> subtreeFilter;
    private @Nullable Set<LockTree> treesWithoutMatch;

    private LockSearch(Lock probe, Relation relation) {
        this.probe = probe;
        this.relation = relation;
    }

    static LockSearch ofOverlaps(Lock probe) {
        return new LockSearch(probe, Relation.OVERLAPS);
    }

    static LockSearch ofConflicts(Lock probe) {
        return new LockSearch(probe, Relation.CONFLICTS);
    }

    static LockSearch ofCoveringLocks(Lock probe) {
        return new LockSearch(probe, Relation.COVERS);
    }

    /** Selects the requests that wait for the lock {@code granted} of {@code blocker}. */
    static LockSearch ofWaiters(LockHolder blocker, Lock granted) {
        GrantState state = GrantState.of(blocker, granted);
        return ofConflicts(granted)
                .filterCategories(sample -> !sample.isUpgrade()
                        || state.precedes(sample.getRequest().getFirstPassedState()))
                .filterEntries(entry -> entry.getRequest().waitsForGrant(blocker, granted));
    }

    /** Selects the requests that wait behind the lock {@code awaited} of {@code request}. */
    static LockSearch ofSuccessors(QueuedRequest request, Lock awaited) {
        return ofConflicts(awaited).startAfter(request).filterCategories(sample -> !sample.passesWaiters());
    }

    /** Selects the requests that follow {@code request} in queue order, unless that is null. */
    @CanIgnoreReturnValue
    LockSearch startAfter(@Nullable QueuedRequest request) {
        lowerBound = request;
        return this;
    }

    @CanIgnoreReturnValue
    LockSearch endBefore(@Nullable QueuedRequest request) {
        upperBound = request;
        return this;
    }

    @CanIgnoreReturnValue
    LockSearch ignoreHolder(@Nullable LockHolder holder) {
        ignoredHolder = holder;
        return this;
    }

    @CanIgnoreReturnValue
    LockSearch requireMember(int memberId) {
        requiredMemberId = memberId;
        return this;
    }

    @CanIgnoreReturnValue
    LockSearch ignoreMember(int memberId) {
        ignoredMemberId = memberId;
        return this;
    }

    /** {@code filter} tests one lock of each category. */
    @CanIgnoreReturnValue
    LockSearch filterCategories(Predicate<IndexedLock> filter) {
        categoryFilter = categoryFilter == null ? filter : categoryFilter.and(filter);
        return this;
    }

    /** {@code filter} tests the locks that meet all other conditions, until it returns true. */
    @CanIgnoreReturnValue
    LockSearch filterEntries(Predicate<IndexedLock> filter) {
        entryFilter = entryFilter == null ? filter : entryFilter.and(filter);
        return this;
    }

    /** {@code filter} returns false only for subtrees that need no search. */
    @CanIgnoreReturnValue
    LockSearch filterSubtrees(Predicate<LockTree> filter) {
        subtreeFilter = filter;
        return this;
    }

    /** For a search that is repeated while its matches are removed. {@link #findAny} then skips the subtrees that it has rejected. */
    @CanIgnoreReturnValue
    LockSearch cacheMismatches() {
        treesWithoutMatch = new HashSet<>();
        return this;
    }

    Lock getProbe() {
        return probe;
    }

    boolean admitsCategory(LockTree tree) {
        boolean isRelated = switch (relation) {
            case OVERLAPS -> true;
            case CONFLICTS -> tree.entry.lock.mayConflictWith(probe);
            case COVERS -> tree.entry.lock.mayCover(probe);
        };
        return isRelated && (categoryFilter == null || categoryFilter.test(tree.entry));
    }

    /** Returns the match that is nearest to the root, and so a random one. */
    @Nullable
    IndexedLock findAny(@Nullable LockTree tree) {
        if (tree == null || !admitsSubtree(tree) || (treesWithoutMatch != null && treesWithoutMatch.contains(tree))) {
            return null;
        }
        if (startsTooLate(tree)) {
            return findAny(tree.left);
        }
        if (matchesEntry(tree.entry)) {
            return tree.entry;
        }
        IndexedLock match = findAny(tree.left);
        match = match != null ? match : findAny(tree.right);
        if (match == null && treesWithoutMatch != null) {
            treesWithoutMatch.add(tree);
        }
        return match;
    }

    /** Returns the greatest match by {@link IndexedLock#compare}, with keys below those of {@code keyLimit} unless that is null. */
    @Nullable
    IndexedLock findGreatest(@Nullable LockTree tree, @Nullable Lock keyLimit) {
        if (tree == null || !admitsSubtree(tree)) {
            return null;
        }
        if (!startsTooLate(tree) && (keyLimit == null || IndexedLock.compareKeys(tree.entry.lock, keyLimit) < 0)) {
            IndexedLock match = findGreatest(tree.right, keyLimit);
            if (match != null || matchesEntry(tree.entry)) {
                return match != null ? match : tree.entry;
            }
        }
        return findGreatest(tree.left, keyLimit);
    }

    /** Returns the first or last in queue order of {@code best} and the matching requests. */
    @Nullable
    QueuedRequest findExtreme(@Nullable LockTree tree, boolean isLast, @Nullable QueuedRequest best) {
        if (tree == null || !isBetter(getExtreme(tree, isLast), best, isLast) || !admitsSubtree(tree)) {
            return best;
        }
        if (startsTooLate(tree)) {
            return findExtreme(tree.left, isLast, best);
        }
        boolean startsRight = isBetter(getExtreme(tree.right, isLast), getExtreme(tree.left, isLast), isLast);
        QueuedRequest result = findExtreme(startsRight ? tree.right : tree.left, isLast, best);
        if (isBetter(tree.entry.request, result, isLast) && matchesEntry(tree.entry)) {
            result = tree.entry.request;
        }
        return findExtreme(startsRight ? tree.left : tree.right, isLast, result);
    }

    private static @Nullable QueuedRequest getExtreme(@Nullable LockTree tree, boolean isLast) {
        if (!(tree instanceof RequestTree requests)) {
            return null;
        }
        return isLast ? requests.lastRequest : requests.firstRequest;
    }

    private static boolean isBetter(@Nullable QueuedRequest request, @Nullable QueuedRequest best, boolean isLast) {
        return best == null || (isLast ? precedes(best, request) : precedes(request, best));
    }

    private boolean admitsSubtree(LockTree tree) {
        return (ignoredHolder == null || !ignoredHolder.equals(tree.soleHolder))
                && (!(tree instanceof RequestTree requests) || admitsRequests(requests))
                && endsLateEnough(tree.lastEndingLock)
                && (subtreeFilter == null || subtreeFilter.test(tree));
    }

    private boolean admitsRequests(RequestTree tree) {
        boolean needsEqualEscrow =
                relation == Relation.CONFLICTS && (probe.awaitsEscrow() || tree.entry.lock.awaitsEscrow());
        Escrow escrow = needsEqualEscrow && tree.entry.isOrderedByEscrow() ? probe.escrow() : null;
        return (lowerBound == null || precedes(lowerBound, tree.lastRequest))
                && (upperBound == null || precedes(tree.firstRequest, upperBound))
                && (requiredMemberId == ANY_MEMBER || (tree.memberBits & (1L << requiredMemberId)) != 0)
                && tree.soleMemberId != ignoredMemberId
                && (escrow == null
                        || (tree.minEscrowId <= escrow.transactionId() && escrow.transactionId() <= tree.maxEscrowId));
    }

    private boolean endsLateEnough(Lock lock) {
        return (relation == Relation.COVERS && probe.end() != null)
                ? Arrays.compareUnsigned(lock.end(), probe.end()) >= 0
                : reachesKey(lock, probe.key());
    }

    /** Returns whether neither the root of {@code tree} nor its right subtree can match. */
    private boolean startsTooLate(LockTree tree) {
        byte[] start = tree.entry.lock.key();
        return relation == Relation.COVERS ? Arrays.compareUnsigned(start, probe.key()) > 0 : !reachesKey(probe, start);
    }

    private boolean matchesEntry(IndexedLock entry) {
        return (lowerBound == null || precedes(lowerBound, entry.request))
                && (upperBound == null || precedes(entry.request, upperBound))
                && !entry.holder.equals(ignoredHolder)
                && (requiredMemberId == ANY_MEMBER || entry.holder.memberId == requiredMemberId)
                && entry.holder.memberId != ignoredMemberId
                && switch (relation) {
                    case OVERLAPS -> reachesKey(entry.lock, probe.key());
                    case CONFLICTS -> entry.lock.conflictsWith(probe);
                    case COVERS -> entry.lock.covers(probe);
                }
                && (entryFilter == null || entryFilter.test(entry));
    }

    /** Returns whether {@code lock} contains {@code key} or a greater one. */
    private static boolean reachesKey(Lock lock, byte[] key) {
        byte[] end = lock.end();
        return end == null ? Arrays.compareUnsigned(lock.key(), key) >= 0 : Arrays.compareUnsigned(end, key) > 0;
    }
}
