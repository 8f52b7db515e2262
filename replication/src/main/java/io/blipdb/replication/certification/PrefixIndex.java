package io.blipdb.replication.certification;

import static java.util.Objects.requireNonNullElse;

import io.blipdb.replication.Keys;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A hash index of the accesses of one window segment. It has one writer, and readers need no lock.
 *
 * <p>All keys of a range share a prefix, so two accesses overlap only if the prefix of one starts with that of the
 * other. Accesses are therefore chained by prefix, at the few prefix lengths that a keyspace's ranges really have. The
 * choice of lengths affects only speed. Skip lists cost nearly twice as much (journal/certification-window.md).
 */
final class PrefixIndex {
    /** Keyspaces whose ids are equal modulo this count share their sets of lengths, which is harmless. */
    private static final int KEYSPACE_SLOT_COUNT = 128;

    private static final int MAX_INDEXED_LENGTH_COUNT = 3;

    /** The chain of the accesses to exactly one key. */
    private static final int KEY_CHAIN = 0;

    /** The chain of the ranges whose longest prefix is exactly this one. */
    private static final int RANGE_CHAIN = 1;

    /** The chain of all keys and ranges within one prefix. */
    private static final int CONTENTS_CHAIN = 2;

    private final ChainTable chains;
    private final Set<Integer> keyspaceIds = new HashSet<>();

    /** By keyspace slot. It saves most additions to {@code keyspaceIds}. */
    private final long[] lastKeyspaceIds = new long[KEYSPACE_SLOT_COUNT];

    /** By keyspace slot. It ends most searches of tables that are only read, such as the catalog. */
    private final AtomicLongArray lastSeqnos = new AtomicLongArray(KEYSPACE_SLOT_COUNT);

    // Sets of prefix lengths, as bits, by keyspace slot.
    private final long[] contentsLengths = new long[KEYSPACE_SLOT_COUNT];
    private final AtomicLongArray rangeLengths = new AtomicLongArray(KEYSPACE_SLOT_COUNT);
    private final AtomicLongArray searchedLengths = new AtomicLongArray(KEYSPACE_SLOT_COUNT);

    /** Indexes the lengths that were searched in {@code predecessor}. {@code chainCount} is a power of two. */
    PrefixIndex(int chainCount, @Nullable PrefixIndex predecessor, IntFunction<Access> accessDecoder) {
        chains = new ChainTable(chainCount, accessDecoder);
        Arrays.fill(lastKeyspaceIds, Long.MIN_VALUE);
        for (int slot = 0; slot < KEYSPACE_SLOT_COUNT; slot++) {
            long lengths = predecessor == null ? 0 : predecessor.searchedLengths.get(slot);
            while (Long.bitCount(lengths) > MAX_INDEXED_LENGTH_COUNT) {
                lengths &= lengths - 1;
            }
            contentsLengths[slot] = lengths | (1L << Keys.KEYSPACE_ID_BYTES);
        }
    }

    void addAccess(Access access, long seqno, int accessOffset) {
        int slot = getKeyspaceSlot(access);
        int prefixLength = getPrefixLength(access);
        lastSeqnos.setRelease(slot, seqno);
        addKeyspace(slot, Keys.getKeyspaceId(access.key()));
        if (access.end() == null) {
            int hash = hashChain(KEY_CHAIN, access, access.key().length);
            chains.addSubsumingNode(hash, seqno, ChainTable.FULL_INTERVAL, accessOffset, access);
        } else {
            int hash = hashChain(RANGE_CHAIN, access, prefixLength);
            chains.addSubsumingNode(hash, seqno, computeInterval(access, prefixLength), accessOffset, access);
            addLength(rangeLengths, slot, prefixLength);
        }
        for (long lengths = limitLengths(contentsLengths[slot], prefixLength); lengths != 0; lengths &= lengths - 1) {
            int length = Long.numberOfTrailingZeros(lengths);
            chains.addNode(
                    hashChain(CONTENTS_CHAIN, access, length), seqno, computeInterval(access, length), accessOffset);
        }
    }

    /** Returns the seqno of an access after {@code sinceSeqno} that fails {@code probe}, or NO_CONFLICT. */
    long findConflict(Access probe, long sinceSeqno) {
        int slot = getKeyspaceSlot(probe);
        int length = getPrefixLength(probe);
        if (probe.end() != null) {
            addLength(searchedLengths, slot, length);
        }
        if (lastSeqnos.getAcquire(slot) <= sinceSeqno) {
            return ConflictWindow.NO_CONFLICT;
        }
        long seqno;
        if (probe.end() == null) {
            int hash = hashChain(KEY_CHAIN, probe, probe.key().length);
            seqno = chains.findConflict(hash, ChainTable.FULL_INTERVAL, probe, sinceSeqno);
        } else {
            length = Long.SIZE - 1 - Long.numberOfLeadingZeros(limitLengths(contentsLengths[slot], length));
            seqno = searchChain(CONTENTS_CHAIN, length, probe, sinceSeqno);
        }
        long lengths = limitLengths(rangeLengths.getAcquire(slot), length);
        for (; lengths != 0 && seqno == ConflictWindow.NO_CONFLICT; lengths &= lengths - 1) {
            seqno = searchChain(RANGE_CHAIN, Long.numberOfTrailingZeros(lengths), probe, sinceSeqno);
        }
        return seqno;
    }

    void prefetchChains(List<Writeset> writesets, long sinceSeqno) {
        for (Writeset writeset : writesets) {
            List<Access> accesses = requireNonNullElse(writeset.findSpans(), writeset.accesses());
            for (int index = 0; index < accesses.size() && chains.canQueuePrefetch(); index++) {
                queuePrefetches(accesses.get(index), sinceSeqno);
            }
        }
        chains.prefetchQueuedChains(sinceSeqno);
    }

    Set<Integer> getKeyspaceIds() {
        return keyspaceIds;
    }

    private void queuePrefetches(Access probe, long sinceSeqno) {
        int slot = getKeyspaceSlot(probe);
        if (lastSeqnos.getPlain(slot) <= sinceSeqno) {
            return;
        }
        int length = getPrefixLength(probe);
        chains.queuePrefetch(
                probe.end() == null
                        ? hashChain(KEY_CHAIN, probe, probe.key().length)
                        : hashChain(CONTENTS_CHAIN, probe, length));
        for (long lengths = limitLengths(rangeLengths.getPlain(slot), length); lengths != 0; lengths &= lengths - 1) {
            chains.queuePrefetch(hashChain(RANGE_CHAIN, probe, Long.numberOfTrailingZeros(lengths)));
        }
    }

    private void addKeyspace(int slot, int keyspaceId) {
        if (lastKeyspaceIds[slot] != keyspaceId) {
            lastKeyspaceIds[slot] = keyspaceId;
            keyspaceIds.add(keyspaceId);
        }
    }

    private long searchChain(int chainKind, int prefixLength, Access probe, long sinceSeqno) {
        return chains.findConflict(
                hashChain(chainKind, probe, prefixLength), computeInterval(probe, prefixLength), probe, sinceSeqno);
    }

    /** Returns inclusive bounds on the 4 bytes that follow the prefix in each key of {@code access}. */
    private static long computeInterval(Access access, int prefixLength) {
        long lowerBound = SearchKey.readFragment(access.key(), prefixLength);
        byte[] end = access.end();
        if (end == null) {
            return ChainTable.createInterval(lowerBound, lowerBound);
        }
        boolean endHasPrefix = Arrays.mismatch(access.key(), end) >= prefixLength;
        return ChainTable.createInterval(
                lowerBound, endHasPrefix ? SearchKey.readFragment(end, prefixLength) : Integer.toUnsignedLong(-1));
    }

    /** Returns the length of a prefix, of at most 63 bytes, that every key of {@code access} starts with. */
    private static int getPrefixLength(Access access) {
        byte[] start = access.key();
        byte[] end = access.end();
        int length = end == null ? start.length : Arrays.mismatch(start, end);
        // An exclusive end that only increments the first differing byte admits no other value of that byte.
        if (end != null
                && length < start.length
                && length == end.length - 1
                && end[length] == (byte) (start[length] + 1)) {
            length++;
        }
        return Math.clamp(length, Keys.KEYSPACE_ID_BYTES, Long.SIZE - 1);
    }

    /** The heads of the chains of one prefix are adjacent. */
    private static int hashChain(int chainKind, Access access, int prefixLength) {
        return (int) SearchKey.hashPrefix(access.key(), prefixLength) + chainKind;
    }

    private static int getKeyspaceSlot(Access access) {
        return Keys.getKeyspaceId(access.key()) & (KEYSPACE_SLOT_COUNT - 1);
    }

    private static long limitLengths(long lengths, int maxLength) {
        return lengths & (-1L >>> (Long.SIZE - 1 - maxLength));
    }

    private static void addLength(AtomicLongArray lengthsBySlot, int slot, int length) {
        if ((lengthsBySlot.getAcquire(slot) & (1L << length)) == 0) {
            lengthsBySlot.getAndUpdate(slot, lengths -> lengths | (1L << length));
        }
    }
}
