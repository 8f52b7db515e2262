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
