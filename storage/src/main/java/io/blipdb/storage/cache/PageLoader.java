package io.blipdb.storage.cache;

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
    private static final int MAX_GAP_PAGE_COUNT = 6;

    private final PageCache cache;
    private final int generation;
    private final SearchKey key;
    private final List<Mutation.Put> rows = new ArrayList<>();
    private SearchKey pageStart;
    private int pageBytes;
    private int loadedCount;
    private @Nullable Page keyPage;

    PageLoader(PageCache cache, int generation, SearchKey key) {
        this.cache = cache;
        this.generation = generation;
        // The caller may reuse its array.
        this.key = SearchKey.of(key.bytes().clone());
        this.pageStart = this.key;
    }

    /**
     * Returns the page of the key, if loading reaches it. Loading ends early at a cached page, at a row that exceeds a
     * page, or at a cache miss, which may be thrown if the key was not reached.
     */
    @CanIgnoreReturnValue
    @Nullable
    Page loadPages(StoreSnapshot source, int maxPageCount, boolean cacheOnly) {
        int gapPageCount = includePrecedingGap();
        SearchKey maxEnd = cache.findNextPageStart(key);
        try (StoreCursor cursor = source.scan(pageStart.bytes(), maxEnd.bytes(), false, cacheOnly)) {
            readPages(cursor, gapPageCount + maxPageCount, maxEnd);
        } catch (CacheMissException miss) {
            if (!rows.isEmpty()) {
                finishPage(SearchKey.of(Bytes.concat(rows.getLast().key(), new byte[1])));
            } else if (keyPage == null) {
                throw miss;
            }
        }
        return keyPage;
    }

    /**
     * Starts at the end of the preceding page if that seems near, and returns the estimated pages in between. A range
     * that is read in random order would otherwise fill in ever smaller gaps, each with a seek of its own.
     */
    private int includePrecedingGap() {
        Page preceding = cache.findPrecedingPage(key);
        if (preceding == null || preceding.isPlaceholder() || preceding.endsAfter(key)) {
            return 0;
        }
        double pageCount = preceding.estimatePageCountUpTo(key);
        if (pageCount > MAX_GAP_PAGE_COUNT) {
            return 0;
        }
        pageStart = preceding.getEnd();
        return (int) Math.ceil(pageCount);
    }

    private void readPages(StoreCursor cursor, int maxPageCount, SearchKey maxEnd) {
        while (cursor.next()) {
            var row = new Mutation.Put(cursor.getKey(), cursor.getValue());
            int rowBytes = PageBuilder.computeRowBytes(row);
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
            Page page = Page.of(pageStart, end, rows, pageBytes, generation);
            cache.addLoadedPage(page);
            if (keyPage == null && page.endsAfter(key)) {
                keyPage = page;
            }
            loadedCount++;
            pageStart = end;
            pageBytes = 0;
            rows.clear();
        }
    }
}
