package io.blipdb.storage.cache;

import static io.blipdb.storage.index.KeyTree.NO_REFERENCE;

import com.google.common.primitives.Ints;
import io.blipdb.storage.index.KeyResolver;
import io.blipdb.storage.index.KeyTree;
import io.blipdb.storage.index.SearchKey;
import io.blipdb.storage.index.TreeCursor;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Disjoint pages by the start of their range. One thread at a time writes, and readers never wait. */
final class PageIndex implements KeyResolver {
    static final SearchKey FIRST_RESERVED_KEY = SearchKey.of(Ints.toByteArray(-1));

    private final KeyTree tree = new KeyTree(this);

    /** A reference of the tree is an index into this array. */
    private volatile byte[][] blocks = new byte[64][];

    private int pageCount;
    private long sizeBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the page with the greatest start at or before {@code key}. */
    @Nullable
    Page findFloor(SearchKey key) {
        long reference = tree.findFloorReference(key);
        return reference == NO_REFERENCE ? null : getPage(reference);
    }

    /** Returns the page with the greatest start before {@code key}. */
    @Nullable
    Page findLower(SearchKey key) {
        long reference = new TreeCursor(SearchKey.EMPTY, key, true).findNextReference(tree);
        return reference == NO_REFERENCE ? null : getPage(reference);
    }

    /** Returns the smallest start after {@code key}, or the end of the key space. */
    SearchKey findHigherStart(SearchKey key) {
        SearchKey successor = SearchKey.of(Arrays.copyOf(key.bytes(), key.bytes().length + 1));
        long reference = new TreeCursor(successor, FIRST_RESERVED_KEY, false).findNextReference(tree);
        return reference == NO_REFERENCE
                ? FIRST_RESERVED_KEY
                : getPage(reference).getStart();
    }

    /** Returns the pages in key order. No write may run concurrently. */
    List<Page> listPages() {
        List<Page> sorted = new ArrayList<>(pageCount);
        tree.forEachReference(reference -> sorted.add(getPage(reference)));
        return sorted;
    }

    boolean overlapsPage(Page page) {
        SearchKey start = page.getStart();
        Page floor = findFloor(start);
        return (floor != null && floor.endsAfter(start)) || page.endsAfter(findHigherStart(start));
    }

    /** Replaces a page with the same start, and must overlap no other. */
    void putPage(Page page) {
        int earlierPageCount = pageCount;
        int index = (int) tree.addKeyIfAbsent(page.getStart(), () -> appendPage(page));
        sizeBytes +=
                page.getSizeBytes() - (index < earlierPageCount ? getPage(index).getSizeBytes() : 0);
        VarHandle.releaseFence();
        blocks[index] = page.block();
    }

    @Override
    public int compareKey(long reference, byte[] key) {
        return getPage(reference).compareStart(key);
    }

    @Override
    public byte[] readKey(long reference) {
        return getPage(reference).getStart().bytes();
    }

    private Page getPage(long reference) {
        byte[] block = blocks[(int) reference];
        VarHandle.acquireFence();
        return new Page(block);
    }

    private int appendPage(Page page) {
        byte[][] table = pageCount < blocks.length ? blocks : Arrays.copyOf(blocks, 2 * pageCount);
        table[pageCount] = page.block();
        blocks = table;
        return pageCount++;
    }
}
