package io.blipdb.replication.certification;

import io.blipdb.replication.Keys;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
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
    private static final int MAX_SUBSUMPTION_DEPTH = 3;

    /** The chain of the accesses to exactly one key. */
    private static final int KEY_CHAIN = 0;

    /** The chain of the ranges whose longest prefix is exactly this one. */
    private static final int RANGE_CHAIN = 1;

    /** The chain of all keys and ranges within one prefix. */
    private static final int CONTENTS_CHAIN = 2;

    /** Chains are immutable and ordered latest first. */
    private record Node(
            int hash, long seqno, Access access, @Nullable Node next) {}

    private final AtomicReferenceArray<@Nullable Node> chains;

    // Sets of prefix lengths, as bits, by keyspace slot.
    private final long[] contentsLengths = new long[KEYSPACE_SLOT_COUNT];
    private final AtomicLongArray rangeLengths = new AtomicLongArray(KEYSPACE_SLOT_COUNT);
    private final AtomicLongArray searchedLengths = new AtomicLongArray(KEYSPACE_SLOT_COUNT);

    /** Indexes the lengths that were searched in {@code predecessor}. {@code chainCount} is a power of two. */
    PrefixIndex(int chainCount, @Nullable PrefixIndex predecessor) {
        chains = new AtomicReferenceArray<>(chainCount);
        for (int slot = 0; slot < KEYSPACE_SLOT_COUNT; slot++) {
            long lengths = predecessor == null ? 0 : predecessor.searchedLengths.get(slot);
            while (Long.bitCount(lengths) > MAX_INDEXED_LENGTH_COUNT) {
                lengths &= lengths - 1;
            }
            contentsLengths[slot] = lengths | (1L << Keys.KEYSPACE_ID_BYTES);
        }
    }

    void addAccess(Access access, long seqno) {
        int slot = getKeyspaceSlot(access);
        int prefixLength = getPrefixLength(access);
        if (access.end() == null) {
            prependNode(hashChain(KEY_CHAIN, access, access.key().length), access, seqno);
        } else {
            prependNode(hashChain(RANGE_CHAIN, access, prefixLength), access, seqno);
            addLength(rangeLengths, slot, prefixLength);
        }
        for (long lengths = limitLengths(contentsLengths[slot], prefixLength); lengths != 0; lengths &= lengths - 1) {
            int hash = hashChain(CONTENTS_CHAIN, access, Long.numberOfTrailingZeros(lengths));
            chains.setRelease(getChainIndex(hash), new Node(hash, seqno, access, chains.getPlain(getChainIndex(hash))));
        }
    }

    /** Returns the seqno of an access after {@code sinceSeqno} that fails {@code probe}, or NO_CONFLICT. */
    long findConflict(Access probe, long sinceSeqno) {
        int slot = getKeyspaceSlot(probe);
        int length = getPrefixLength(probe);
        long seqno;
        if (probe.end() == null) {
            seqno = searchChain(hashChain(KEY_CHAIN, probe, probe.key().length), probe, sinceSeqno);
        } else {
            addLength(searchedLengths, slot, length);
            length = Long.SIZE - 1 - Long.numberOfLeadingZeros(limitLengths(contentsLengths[slot], length));
            seqno = searchChain(hashChain(CONTENTS_CHAIN, probe, length), probe, sinceSeqno);
        }
        long lengths = limitLengths(rangeLengths.getAcquire(slot), length);
        for (; lengths != 0 && seqno == ConflictWindow.NO_CONFLICT; lengths &= lengths - 1) {
            seqno = searchChain(hashChain(RANGE_CHAIN, probe, Long.numberOfTrailingZeros(lengths)), probe, sinceSeqno);
        }
        return seqno;
    }

    private long searchChain(int hash, Access probe, long sinceSeqno) {
        Node node = chains.getAcquire(getChainIndex(hash));
        for (; node != null && node.seqno() > sinceSeqno; node = node.next()) {
            if (node.hash() == hash && probe.conflictsAfter(node.access())) {
                return node.seqno();
            }
        }
        return ConflictWindow.NO_CONFLICT;
    }

    private void prependNode(int hash, Access access, long seqno) {
        Node next = removeEqualNode(chains.getPlain(getChainIndex(hash)), hash, access, MAX_SUBSUMPTION_DEPTH);
        chains.setRelease(getChainIndex(hash), new Node(hash, seqno, access, next));
    }

    /** Keeps the chain of a hot key short: an access adds nothing once an equal one has committed later. */
    private static @Nullable Node removeEqualNode(@Nullable Node node, int hash, Access access, int remainingDepth) {
        if (node == null || node.hash() != hash || remainingDepth == 0) {
            return node;
        }
        return node.access().equals(access)
                ? node.next()
                : new Node(
                        hash,
                        node.seqno(),
                        node.access(),
                        removeEqualNode(node.next(), hash, access, remainingDepth - 1));
    }

    private int getChainIndex(int hash) {
        return hash & (chains.length() - 1);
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

    private static int hashChain(int chainKind, Access access, int prefixLength) {
        return Keys.hashPrefix(access.key(), prefixLength) + chainKind;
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
