package io.blipdb.storage.cache;

import static io.blipdb.storage.index.KeyTree.NO_REFERENCE;

import com.google.common.primitives.Ints;
import io.blipdb.storage.index.KeyResolver;
import io.blipdb.storage.index.KeyTree;
import io.blipdb.storage.index.SearchKey;
import io.blipdb.storage.index.TreeCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pages by the start of their range. One thread at a time writes, and readers never wait. */
final class PageIndex implements KeyResolver {
    private static final SearchKey FIRST_RESERVED_KEY = SearchKey.of(Ints.toByteArray(-1));

    private final KeyTree tree = new KeyTree(this);

    /** A reference of the tree is an index into this array. */
    private volatile Page[] pages = new Page[64];

    private int pageCount;

    /** Returns the page with the greatest start at or before {@code key}. */
    @Nullable
    Page findFloor(SearchKey key) {
        long reference = tree.findFloorReference(key);
        return reference == NO_REFERENCE ? null : pages[(int) reference];
    }

    /** Returns the page with the greatest start before {@code key}. */
    @Nullable
    Page findLower(SearchKey key) {
        long reference = new TreeCursor(SearchKey.EMPTY, key, true).findNextReference(tree);
        return reference == NO_REFERENCE ? null : pages[(int) reference];
    }

    /** Returns the smallest start after {@code key}, or the end of the key space. */
    SearchKey findHigherStart(SearchKey key) {
        SearchKey successor = SearchKey.of(Arrays.copyOf(key.bytes(), key.bytes().length + 1));
        long reference = new TreeCursor(successor, FIRST_RESERVED_KEY, false).findNextReference(tree);
        return reference == NO_REFERENCE ? FIRST_RESERVED_KEY : pages[(int) reference].getStart();
    }

    /** Returns the pages in key order. No write may run concurrently. */
    List<Page> listPages() {
        List<Page> sorted = new ArrayList<>(pageCount);
        tree.forEachReference(reference -> sorted.add(pages[(int) reference]));
        return sorted;
    }

    /** Replaces a page with the same start. */
    void putPage(Page page) {
        int index = (int) tree.addKeyIfAbsent(page.getStart(), () -> appendPage(page));
        // The volatile write publishes a replacement.
        Page[] table = pages;
        table[index] = page;
        pages = table;
    }

    @Override
    public int compareKey(long reference, byte[] key) {
        return Arrays.compareUnsigned(readKey(reference), key);
    }

    @Override
    public byte[] readKey(long reference) {
        return pages[(int) reference].getStart().bytes();
    }

    private int appendPage(Page page) {
        Page[] table = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
        table[pageCount] = page;
        pages = table;
        return pageCount++;
    }
}
