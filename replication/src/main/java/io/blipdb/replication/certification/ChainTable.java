package io.blipdb.replication.certification;

import com.google.common.collect.ObjectArrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntFunction;

/**
 * Hash chains of accesses, latest first, in primitive arrays. Nodes are immutable, so readers need no lock. Each node
 * has an interval, two unsigned 32-bit bounds in a long, and an access is decoded only if that overlaps the probe's.
 */
final class ChainTable {
    static final long FULL_INTERVAL = 0xFFFF_FFFFL;

    private static final int MAX_SUBSUMPTION_DEPTH = 3;
    private static final int MAX_PREFETCH_DEPTH = 8;
    private static final int MAX_PREFETCH_COUNT = 512;

    /** The end of a chain. The first node is unused. */
    private static final int NO_NODE = 0;

    // A node is the index of its first word. The link word holds the hash and the next node.
    private static final int SEQNO_WORD = 0;
    private static final int LINK_WORD = 1;
    private static final int INTERVAL_WORD = 2;
    private static final int OFFSET_WORD = 3;
    private static final int WORDS_PER_NODE = 4;

    /** One array would exceed 256 KiB, the limit of ZGC's small pages. */
    private static final int CHUNK_SHIFT = 12;

    private static final int WORDS_PER_CHUNK = 1 << CHUNK_SHIFT;

    private final AtomicIntegerArray heads;
    private final IntFunction<Access> accessDecoder;

    /** Read after a head, so that it holds that head's chain. */
    private volatile long[][] nodeChunks = new long[1][WORDS_PER_CHUNK];

    private int wordCount = WORDS_PER_NODE;

    /** Chain indexes, and during a prefetch the current node of each chain. Only the writer uses it. */
    private final int[] prefetchQueue = new int[MAX_PREFETCH_COUNT];

    private int prefetchCount;

    /** {@code chainCount} is a power of two. {@code accessDecoder} resolves the offsets of added accesses. */
    ChainTable(int chainCount, IntFunction<Access> accessDecoder) {
        this.heads = new AtomicIntegerArray(chainCount);
        this.accessDecoder = accessDecoder;
    }

    static long createInterval(long lowerBound, long upperBound) {
        return (lowerBound << Integer.SIZE) | upperBound;
    }

    void addNode(int hash, long seqno, long interval, int accessOffset) {
        int next = heads.getPlain(getChainIndex(hash));
        heads.setRelease(getChainIndex(hash), createNode(hash, seqno, interval, accessOffset, next));
    }

    /** Keeps the chain of a hot key short: an access adds nothing once an equal one has committed later. */
    void addSubsumingNode(int hash, long seqno, long interval, int accessOffset, Access access) {
        int next = removeEqualNode(heads.getPlain(getChainIndex(hash)), hash, interval, access, MAX_SUBSUMPTION_DEPTH);
        heads.setRelease(getChainIndex(hash), createNode(hash, seqno, interval, accessOffset, next));
    }

    /**
     * Returns the seqno of an access in the chain after {@code sinceSeqno} that fails {@code probe}, or NO_CONFLICT.
     */
    long findConflict(int hash, long interval, Access probe, long sinceSeqno) {
        int node = heads.getAcquire(getChainIndex(hash));
        long[][] chunks = nodeChunks;
        for (; node != NO_NODE && readWord(chunks, node + SEQNO_WORD) > sinceSeqno; node = getNext(chunks, node)) {
            if (getHash(chunks, node) == hash
                    && isOverlap(interval, readWord(chunks, node + INTERVAL_WORD))
                    && probe.conflictsAfter(decodeAccess(chunks, node))) {
                return readWord(chunks, node + SEQNO_WORD);
            }
        }
        return ConflictWindow.NO_CONFLICT;
    }

    boolean canQueuePrefetch() {
        return prefetchCount < prefetchQueue.length;
    }

    void queuePrefetch(int hash) {
        if (canQueuePrefetch()) {
            prefetchQueue[prefetchCount++] = getChainIndex(hash);
        }
    }

    /** Walks all queued chains in lockstep and without branches, so that their CPU cache misses overlap. */
    void prefetchQueuedChains(long sinceSeqno) {
        int[] queue = prefetchQueue;
        for (int index = 0; index < prefetchCount; index++) {
            queue[index] = heads.getPlain(queue[index]);
        }
        long[][] chunks = nodeChunks;
        for (int depth = 0; depth < MAX_PREFETCH_DEPTH; depth++) {
            int remainingCount = 0;
            for (int index = 0; index < prefetchCount; index++) {
                int node = queue[index];
                queue[remainingCount] = getNext(chunks, node);
                remainingCount += (int) ((sinceSeqno - readWord(chunks, node + SEQNO_WORD)) >>> (Long.SIZE - 1));
            }
            prefetchCount = remainingCount;
        }
        prefetchCount = 0;
    }

    /** Returns the chain without the node, copying the nodes before it. */
    private int removeEqualNode(int node, int hash, long interval, Access access, int remainingDepth) {
        long[][] chunks = nodeChunks;
        if (node == NO_NODE || getHash(chunks, node) != hash || remainingDepth == 0) {
            return node;
        }
        if (readWord(chunks, node + INTERVAL_WORD) == interval
                && decodeAccess(chunks, node).equals(access)) {
            return getNext(chunks, node);
        }
        int next = removeEqualNode(getNext(chunks, node), hash, interval, access, remainingDepth - 1);
        if (next == getNext(chunks, node)) {
            return node;
        }
        return createNode(
                hash,
                readWord(chunks, node + SEQNO_WORD),
                readWord(chunks, node + INTERVAL_WORD),
                readWord(chunks, node + OFFSET_WORD),
                next);
    }

    private int createNode(int hash, long seqno, long interval, long accessOffset, int next) {
        int node = wordCount;
        wordCount += WORDS_PER_NODE;
        int offset = node & (WORDS_PER_CHUNK - 1);
        if (offset == 0) {
            nodeChunks = ObjectArrays.concat(nodeChunks, new long[WORDS_PER_CHUNK]);
        }
        long[] chunk = nodeChunks[node >>> CHUNK_SHIFT];
        chunk[offset + SEQNO_WORD] = seqno;
        chunk[offset + LINK_WORD] = ((long) hash << Integer.SIZE) | next;
        chunk[offset + INTERVAL_WORD] = interval;
        chunk[offset + OFFSET_WORD] = accessOffset;
        return node;
    }

    private Access decodeAccess(long[][] chunks, int node) {
        return accessDecoder.apply((int) readWord(chunks, node + OFFSET_WORD));
    }

    private int getChainIndex(int hash) {
        return hash & (heads.length() - 1);
    }

    private static long readWord(long[][] chunks, int wordIndex) {
        return chunks[wordIndex >>> CHUNK_SHIFT][wordIndex & (WORDS_PER_CHUNK - 1)];
    }

    private static int getHash(long[][] chunks, int node) {
        return (int) (readWord(chunks, node + LINK_WORD) >>> Integer.SIZE);
    }

    private static int getNext(long[][] chunks, int node) {
        return (int) readWord(chunks, node + LINK_WORD);
    }

    private static boolean isOverlap(long first, long second) {
        return first >>> Integer.SIZE <= (second & FULL_INTERVAL) && second >>> Integer.SIZE <= (first & FULL_INTERVAL);
    }
}
