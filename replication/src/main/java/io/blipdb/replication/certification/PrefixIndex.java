package io.blipdb.replication.certification;

import static io.blipdb.replication.certification.ConflictWindow.NO_CONFLICT;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ObjectArrays;
import io.blipdb.replication.Keys;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A hash index of the accesses of consecutive writesets. It has one writer, and readers need no lock.
 *
 * <p>Two accesses overlap only if a prefix in the {@link PrefixCover} of one starts with a prefix in that of the other.
 * An access is therefore chained under its own prefixes, and under its ancestors at the few lengths that the ranges of
 * its keyspace really have. The choice of lengths affects only speed. See {@code journal/apply-redesign.md}.
 */
final class PrefixIndex {
    /** Keyspaces whose ids are equal modulo this count share their sets of lengths, which is harmless. */
    private static final int KEYSPACE_SLOT_COUNT = 128;

    private static final int MAX_INDEXED_LENGTH_COUNT = 4;

    /** The chain of the accesses whose cover has this prefix. */
    private static final int OWN_CHAIN = 0;

    /** The chain of the accesses whose cover has longer prefixes that start with this one. */
    private static final int DESCENDANT_CHAIN = 1;

    /** The heads of the chains of one prefix, and of consecutive prefixes, are adjacent. */
    private static final int CHAINS_PER_PREFIX = 2;

    /** A word of a keyspace slot. It ends most searches of tables that are only read, such as the catalog. */
    private static final int LAST_SEQNO_WORD = 0;

    // The other words are sets of lengths, as bits: of the ranges added, of the ranges searched for, and of the
    // prefixes that have descendant chains.
    private static final int RANGE_LENGTHS_WORD = 1;
    private static final int SEARCHED_LENGTHS_WORD = 2;
    private static final int ANCESTOR_LENGTHS_WORD = 3;
    private static final int WORDS_PER_SLOT = 4;

    /** The reference of an access is an index into {@link #segments} and an offset in that segment. */
    private static final int OFFSET_BITS = 27;

    private final ChainTable chains;
    private final long firstSeqno;
    private final AtomicLongArray slotWords = new AtomicLongArray(KEYSPACE_SLOT_COUNT * WORDS_PER_SLOT);
    private volatile WindowSegment[] segments = {};
    private long weightBytes;

    /** Indexes the lengths that were searched in {@code predecessor}. {@code chainCount} is a power of two. */
    PrefixIndex(int chainCount, long firstSeqno, @Nullable PrefixIndex predecessor) {
        this.chains = new ChainTable(chainCount, firstSeqno - 1, this::decodeAccess);
        this.firstSeqno = firstSeqno;
        for (int slot = 0; slot < slotWords.length(); slot += WORDS_PER_SLOT) {
            long lengths = predecessor == null ? 0 : predecessor.slotWords.get(slot + SEARCHED_LENGTHS_WORD);
            while (Long.bitCount(lengths) > MAX_INDEXED_LENGTH_COUNT) {
                lengths &= lengths - 1;
            }
            slotWords.setPlain(slot + ANCESTOR_LENGTHS_WORD, lengths | (1L << Keys.KEYSPACE_ID_BYTES));
        }
    }

    long getFirstSeqno() {
        return firstSeqno;
    }

    boolean canAddWriteset(long seqno, long maxWeightBytes) {
        return weightBytes < maxWeightBytes && chains.canHoldSeqno(seqno);
    }

    /** {@code offsets} locate the {@code accesses} in {@code segment}. */
    void addWriteset(long seqno, List<Access> accesses, long addedWeightBytes, WindowSegment segment, int[] offsets) {
        if (segments.length == 0 || !segments[segments.length - 1].equals(segment)) {
            segments = ObjectArrays.concat(segments, segment);
        }
        int segmentBits = (segments.length - 1) << OFFSET_BITS;
        for (int index = 0; index < offsets.length; index++) {
            addAccess(accesses.get(index), seqno, segmentBits | offsets[index]);
        }
        weightBytes += addedWeightBytes;
    }

    /** Returns the seqno of an access after {@code sinceSeqno} that fails {@code probe}, or NO_CONFLICT. */
    long findConflict(Access probe, long sinceSeqno, ConflictSearch.@Nullable StepCounter steps) {
        int slot = getKeyspaceSlot(probe);
        int cover = PrefixCover.computeCover(probe);
        int length = PrefixCover.getLength(cover);
        if (probe.end() != null) {
            addLength(slot + SEARCHED_LENGTHS_WORD, length);
        }
        if (slotWords.getAcquire(slot + LAST_SEQNO_WORD) <= sinceSeqno) {
            return NO_CONFLICT;
        }
        long seqno = searchChains(OWN_CHAIN, cover, probe, sinceSeqno, steps);
        long lengths = readShorterLengths(slot + RANGE_LENGTHS_WORD, length);
        for (; lengths != 0 && seqno == NO_CONFLICT; lengths &= lengths - 1) {
            seqno = searchChains(OWN_CHAIN, selectShortest(lengths), probe, sinceSeqno, steps);
        }
        if (probe.end() == null || seqno != NO_CONFLICT) {
            return seqno;
        }
        long ancestorLengths = readShorterLengths(slot + ANCESTOR_LENGTHS_WORD, length + 1);
        int ancestorLength = Long.SIZE - 1 - Long.numberOfLeadingZeros(ancestorLengths);
        int ancestor = ancestorLength == length ? cover : PrefixCover.createAncestor(ancestorLength);
        return searchChains(DESCENDANT_CHAIN, ancestor, probe, sinceSeqno, steps);
    }

    /** Loads what the searches for {@code writesets} and their additions read. */
    void prefetchChains(List<Writeset> writesets, long sinceSeqno) {
        for (Writeset writeset : writesets) {
            List<Access> accesses = requireNonNullElse(writeset.findSpans(), writeset.accesses());
            for (int index = 0; index < accesses.size() && chains.canQueuePrefetch(); index++) {
                queuePrefetches(accesses.get(index), sinceSeqno);
            }
        }
        chains.prefetchQueuedChains(sinceSeqno);
    }

    private void addAccess(Access access, long seqno, int reference) {
        int slot = getKeyspaceSlot(access);
        int cover = PrefixCover.computeCover(access);
        int length = PrefixCover.getLength(cover);
        slotWords.setRelease(slot + LAST_SEQNO_WORD, seqno);
        if (access.end() != null) {
            addLength(slot + RANGE_LENGTHS_WORD, length);
        }
        int hash = hashChain(OWN_CHAIN, access, cover);
        for (int index = 0; index < PrefixCover.getCount(cover); index++, hash += CHAINS_PER_PREFIX) {
            chains.addSubsumingNode(hash, seqno, PrefixCover.computeInterval(access, cover, index), reference, access);
        }
        long lengths = readShorterLengths(slot + ANCESTOR_LENGTHS_WORD, length);
        for (; lengths != 0; lengths &= lengths - 1) {
            int ancestor = selectShortest(lengths);
            long interval = PrefixCover.computeInterval(access, ancestor, 0);
            chains.addNode(hashChain(DESCENDANT_CHAIN, access, ancestor), seqno, interval, reference);
        }
    }

    private long searchChains(
            int chainKind, int cover, Access probe, long sinceSeqno, ConflictSearch.@Nullable StepCounter steps) {
        int hash = hashChain(chainKind, probe, cover);
        for (int index = 0; index < PrefixCover.getCount(cover); index++, hash += CHAINS_PER_PREFIX) {
            if (chains.hasNode(hash, sinceSeqno)) {
                long interval = PrefixCover.computeInterval(probe, cover, index);
                long seqno = chains.findConflict(hash, interval, probe, sinceSeqno, steps);
                if (seqno != NO_CONFLICT) {
                    return seqno;
                }
            }
        }
        return NO_CONFLICT;
    }

    private void queuePrefetches(Access probe, long sinceSeqno) {
        int slot = getKeyspaceSlot(probe);
        if (slotWords.getPlain(slot + LAST_SEQNO_WORD) <= sinceSeqno) {
            return;
        }
        int cover = PrefixCover.computeCover(probe);
        int length = PrefixCover.getLength(cover);
        chains.queuePrefetch(hashChain(OWN_CHAIN, probe, cover));
        long lengths = readShorterLengths(slot + RANGE_LENGTHS_WORD, length)
                | (readShorterLengths(slot + ANCESTOR_LENGTHS_WORD, length) & ~(1L << Keys.KEYSPACE_ID_BYTES));
        for (; lengths != 0; lengths &= lengths - 1) {
            chains.queuePrefetch(hashChain(OWN_CHAIN, probe, selectShortest(lengths)));
        }
    }

    private Access decodeAccess(int reference) {
        return segments[reference >>> OFFSET_BITS].decodeAccess(reference & ((1 << OFFSET_BITS) - 1));
    }

    private long readShorterLengths(int wordIndex, int length) {
        long lengths = slotWords.getAcquire(wordIndex);
        return length > PrefixCover.MAX_RANGE_PREFIX_BYTES ? lengths : lengths & ((1L << length) - 1);
    }

    private void addLength(int wordIndex, int length) {
        if ((slotWords.getAcquire(wordIndex) & (1L << length)) == 0) {
            slotWords.accumulateAndGet(wordIndex, 1L << length, (lengths, added) -> lengths | added);
        }
    }

    private static int selectShortest(long lengths) {
        return PrefixCover.createAncestor(Long.numberOfTrailingZeros(lengths));
    }

    private static int hashChain(int chainKind, Access access, int cover) {
        return PrefixCover.hashFirstPrefix(access, cover, CHAINS_PER_PREFIX) + chainKind;
    }

    /** Returns the index of the slot's first word. */
    private static int getKeyspaceSlot(Access access) {
        return (access.key()[Keys.KEYSPACE_ID_BYTES - 1] & (KEYSPACE_SLOT_COUNT - 1)) * WORDS_PER_SLOT;
    }
}
