package io.blipdb.storage.cache;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies consecutive pages from a snapshot into its cache, with one seek. */
final class PageLoader {
    private final PageCache cache;
    private final List<Mutation.Put> rows = new ArrayList<>();
    private SearchKey pageStart;
    private int pageBytes;
    private int loadedCount;
    private @Nullable Page firstPage;

    PageLoader(PageCache cache, SearchKey start) {
        this.cache = cache;
        // The caller may reuse its array.
        this.pageStart = SearchKey.of(start.bytes().clone());
    }

    /**
     * Returns the first page. Loading ends early at a cached page, at a row that exceeds a page, or at a cache miss,
     * which is thrown only if nothing was loaded.
     */
    @CanIgnoreReturnValue
    @Nullable
    Page loadPages(StoreSnapshot source, int maxPageCount, boolean cacheOnly) {
        SearchKey maxEnd = cache.findNextPageStart(pageStart);
        try (StoreCursor cursor = source.scan(pageStart.bytes(), maxEnd.bytes(), false, cacheOnly)) {
            readPages(cursor, maxPageCount, maxEnd);
        } catch (CacheMissException miss) {
            if (!rows.isEmpty()) {
                finishPage(SearchKey.of(Bytes.concat(rows.getLast().key(), new byte[1])));
            } else if (firstPage == null) {
                throw miss;
            }
        }
        return firstPage;
    }

    /**
     * Loads about as many rows before the start as after it. Loading only forward would leave ever smaller gaps between
     * the pages of a range that is read in random order, each of which costs its own misses and its own seek.
     */
    void loadNeighborhood(StoreSnapshot source, int maxPageCount) {
        SearchKey gapStart = cache.findPreviousPageEnd(pageStart);
        if (!pageStart.isBefore(gapStart)) {
            int precedingCount = maxPageCount / 2;
            int rowCount = precedingCount == 0 ? 0 : moveStartBackward(source, gapStart, precedingCount * PageCache.PAGE_ROW_COUNT);
            loadPages(source, Math.min(maxPageCount, 2 * Math.ceilDiv(rowCount + 1, PageCache.PAGE_ROW_COUNT)), false);
        }
    }

    /** Returns the number of rows that fit in the budget. Wide rows use it up at once, since few are read together. */
    private int moveStartBackward(StoreSnapshot source, SearchKey gapStart, int maxRowCount) {
        try (StoreCursor cursor = source.scan(gapStart.bytes(), pageStart.bytes(), true, false)) {
            long sizeBytes = 0;
            for (int rowCount = 0; cursor.next(); rowCount++) {
                byte[] key = cursor.getKey();
                sizeBytes += key.length + cursor.getValue().length;
                if (rowCount == maxRowCount || sizeBytes > PageCache.PAGE_BYTES) {
                    return rowCount;
                }
                pageStart = SearchKey.of(key);
            }
        }
        pageStart = gapStart;
        return maxRowCount;
    }

    private void readPages(StoreCursor cursor, int maxPageCount, SearchKey maxEnd) {
        while (cursor.next()) {
            var row = new Mutation.Put(cursor.getKey(), cursor.getValue());
            int rowBytes = row.key().length + row.length();
            if (rows.size() == PageCache.PAGE_ROW_COUNT || rowBytes > PageCache.PAGE_BYTES - pageBytes) {
                finishPage(SearchKey.of(row.key()));
                if (loadedCount == maxPageCount || rowBytes > PageCache.PAGE_BYTES) {
                    return;
                }
            }
            rows.add(row);
            pageBytes += rowBytes;
        }
        finishPage(maxEnd);
    }

    private void finishPage(SearchKey end) {
        if (pageStart.isBefore(end)) {
            Page page = Page.of(pageStart, end, rows, pageBytes);
            cache.addLoadedPage(page);
            firstPage = requireNonNullElse(firstPage, page);
            loadedCount++;
            pageStart = end;
            pageBytes = 0;
            rows.clear();
        }
    }
}
