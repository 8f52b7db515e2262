package io.blipdb.replication.certification;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Hash chains of accesses, latest first, in primitive arrays. Nodes are immutable, so readers need no lock. Each node
 * has an interval, two unsigned 32-bit bounds in a long, and an access is decoded only if that overlaps the probe's.
 *
 * <p>A link to a node also holds the node's seqno, so a search loads no node that is too old to matter. Most searches
 * therefore load only the head of their chain.
 */
final class ChainTable {
    /** A link holds a node in its low bits, and above them the node's seqno less {@link #baseSeqno}. */
    private static final int NODE_BITS = 24;

    private static final long MAX_SEQNO_DISTANCE = Long.MAX_VALUE >>> NODE_BITS;

    private static final int MAX_SUBSUMPTION_DEPTH = 3;

    /** The nodes of a key that is used less often are too few to slow a search, and have left the CPU cache. */
    private static final int MAX_SUBSUMED_SEQNO_DISTANCE = 256;

    private static final int MAX_PREFETCH_DEPTH = 4;
    private static final int MAX_PREFETCH_COUNT = 1024;

    // The identity word holds the hash and the reference of the access.
    private static final int LINK_WORD = 0;
    private static final int IDENTITY_WORD = 1;
    private static final int INTERVAL_WORD = 2;
    private static final int WORDS_PER_NODE = 3;

    // One array would exceed 256 KiB, the limit of ZGC's small pages.
    private static final int NODE_CHUNK_SHIFT = 11;
    private static final int NODES_PER_CHUNK = 1 << NODE_CHUNK_SHIFT;
    private static final int HEAD_CHUNK_SHIFT = 14;
    private static final int HEADS_PER_CHUNK = 1 << HEAD_CHUNK_SHIFT;

    private final long baseSeqno;
    private final int chainMask;
    private final long[][] headChunks;
    private final IntFunction<Access> accessDecoder;

    /** Read after a head, so that it holds that head's chain. */
    private volatile long[][] nodeChunks = new long[1][];

    private int nodeCount;

    /** Hashes, and during a prefetch the current link of each chain. Only the writer uses it. */
    private final long[] prefetchQueue = new long[MAX_PREFETCH_COUNT];

    private int prefetchCount;

    /**
     * {@code chainCount} is a power of two, and all nodes have seqnos above {@code baseSeqno}. {@code accessDecoder}
     * resolves the references of added accesses.
     */
    ChainTable(int chainCount, long baseSeqno, IntFunction<Access> accessDecoder) {
        this.baseSeqno = baseSeqno;
        this.chainMask = chainCount - 1;
        this.headChunks = new long[Math.ceilDiv(chainCount, HEADS_PER_CHUNK)][Math.min(chainCount, HEADS_PER_CHUNK)];
        this.accessDecoder = accessDecoder;
    }

    static long createInterval(long lowerBound, long upperBound) {
        return (lowerBound << Integer.SIZE) | upperBound;
    }

    boolean canHoldSeqno(long seqno) {
        return seqno - baseSeqno < MAX_SEQNO_DISTANCE;
    }

    void addNode(int hash, long seqno, long interval, int accessReference) {
        writeHead(hash, createNode(seqno, readHead(hash), createIdentity(hash, accessReference), interval));
    }

    /** Keeps the chain of a hot key short: an access adds nothing once an equal one has committed later. */
    void addSubsumingNode(int hash, long seqno, long interval, int accessReference, Access access) {
        long minLink = getMinLink(seqno - MAX_SUBSUMED_SEQNO_DISTANCE);
        long next = readHead(hash);
        if (next >= minLink) {
            next = removeEqualNode(next, minLink, hash, interval, access, MAX_SUBSUMPTION_DEPTH);
        }
        writeHead(hash, createNode(seqno, next, createIdentity(hash, accessReference), interval));
    }

    /** Returns whether the chain has any node after {@code sinceSeqno}. */
    boolean hasNode(int hash, long sinceSeqno) {
        return readHead(hash) >= getMinLink(sinceSeqno);
    }

    /**
     * Returns the seqno of an access in the chain after {@code sinceSeqno} that fails {@code probe}, or NO_CONFLICT.
     */
    long findConflict(
            int hash, long interval, Access probe, long sinceSeqno, ConflictSearch.@Nullable StepCounter steps) {
        long minLink = getMinLink(sinceSeqno);
        long link = readHead(hash);
        long[][] chunks = nodeChunks;
        while (link >= minLink) {
            if (steps != null) {
                steps.count++;
            }
            long[] words = getWords(chunks, link);
            int offset = getOffset(link);
            long identity = words[offset + IDENTITY_WORD];
            if (getHash(identity) == hash
                    && isOverlap(interval, words[offset + INTERVAL_WORD])
                    && probe.conflictsAfter(accessDecoder.apply((int) identity))) {
                return getSeqno(link);
            }
            link = words[offset + LINK_WORD];
        }
        return ConflictWindow.NO_CONFLICT;
    }

    boolean canQueuePrefetch() {
        return prefetchCount < prefetchQueue.length;
    }

    void queuePrefetch(int hash) {
        if (canQueuePrefetch()) {
            prefetchQueue[prefetchCount++] = hash;
        }
    }

    /** Walks all queued chains in lockstep and without branches, so that their CPU cache misses overlap. */
    void prefetchQueuedChains(long sinceSeqno) {
        long[] queue = prefetchQueue;
        long[][] heads = headChunks;
        int count = prefetchCount;
        prefetchCount = 0;
        for (int index = 0; index < count; index++) {
            int chain = (int) queue[index] & chainMask;
            queue[index] = heads[chain >>> HEAD_CHUNK_SHIFT][chain & (HEADS_PER_CHUNK - 1)];
        }
        long minLink = getMinLink(sinceSeqno);
        long[][] chunks = nodeChunks;
        for (int depth = 0; depth < MAX_PREFETCH_DEPTH; depth++) {
            int remainingCount = 0;
            for (int index = 0; index < count; index++) {
                long link = queue[index];
                queue[remainingCount] = link;
                remainingCount += (int) ((minLink - 1 - link) >>> (Long.SIZE - 1));
            }
            count = remainingCount;
            for (int index = 0; index < count; index++) {
                queue[index] = getWords(chunks, queue[index])[getOffset(queue[index]) + LINK_WORD];
            }
        }
    }

    /** Returns the chain without the node, copying the nodes before it. */
    private long removeEqualNode(long link, long minLink, int hash, long interval, Access access, int remainingDepth) {
        if (link < minLink || remainingDepth == 0) {
            return link;
        }
        long[] words = getWords(nodeChunks, link);
        int offset = getOffset(link);
        long identity = words[offset + IDENTITY_WORD];
        long next = words[offset + LINK_WORD];
        if (getHash(identity) != hash) {
            return link;
        }
        if (words[offset + INTERVAL_WORD] == interval
                && accessDecoder.apply((int) identity).equals(access)) {
            return next;
        }
        long shortened = removeEqualNode(next, minLink, hash, interval, access, remainingDepth - 1);
        return shortened == next
                ? link
                : createNode(getSeqno(link), shortened, identity, words[offset + INTERVAL_WORD]);
    }

    /** Returns the link to the new node. */
    private long createNode(long seqno, long next, long identity, long interval) {
        int node = nodeCount++;
        if (node % NODES_PER_CHUNK == 0) {
            addChunk(node >>> NODE_CHUNK_SHIFT);
        }
        long[] words = getWords(nodeChunks, node);
        int offset = getOffset(node);
        words[offset + LINK_WORD] = next;
        words[offset + IDENTITY_WORD] = identity;
        words[offset + INTERVAL_WORD] = interval;
        return ((seqno - baseSeqno) << NODE_BITS) | node;
    }

    private void addChunk(int chunkIndex) {
        long[][] table = chunkIndex < nodeChunks.length ? nodeChunks : Arrays.copyOf(nodeChunks, 2 * chunkIndex);
        table[chunkIndex] = new long[NODES_PER_CHUNK * WORDS_PER_NODE];
        nodeChunks = table;
    }

    private long readHead(int hash) {
        int chain = hash & chainMask;
        long link = headChunks[chain >>> HEAD_CHUNK_SHIFT][chain & (HEADS_PER_CHUNK - 1)];
        VarHandle.acquireFence();
        return link;
    }

    private void writeHead(int hash, long link) {
        int chain = hash & chainMask;
        VarHandle.releaseFence();
        headChunks[chain >>> HEAD_CHUNK_SHIFT][chain & (HEADS_PER_CHUNK - 1)] = link;
    }

    /** Returns the smallest link to a node after {@code sinceSeqno}. It exceeds 0, which ends a chain. */
    private long getMinLink(long sinceSeqno) {
        return (Math.min(Math.max(sinceSeqno - baseSeqno, 0), MAX_SEQNO_DISTANCE - 1) + 1) << NODE_BITS;
    }

    private long getSeqno(long link) {
        return baseSeqno + (link >>> NODE_BITS);
    }

    private static long[] getWords(long[][] chunks, long link) {
        return chunks[((int) link & ((1 << NODE_BITS) - 1)) >>> NODE_CHUNK_SHIFT];
    }

    private static int getOffset(long link) {
        return ((int) link & (NODES_PER_CHUNK - 1)) * WORDS_PER_NODE;
    }

    private static long createIdentity(int hash, int accessReference) {
        return ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(accessReference);
    }

    private static int getHash(long identity) {
        return (int) (identity >>> Integer.SIZE);
    }

    private static boolean isOverlap(long first, long second) {
        return first >>> Integer.SIZE <= Integer.toUnsignedLong((int) second)
                && second >>> Integer.SIZE <= Integer.toUnsignedLong((int) first);
    }
}
