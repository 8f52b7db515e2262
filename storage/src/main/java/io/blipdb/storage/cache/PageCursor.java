package io.blipdb.storage.cache;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import org.jspecify.annotations.Nullable;

/** Scans through cached pages and, from the first gap that it does not fill, through the source. */
final class PageCursor implements StoreCursor {
    /** Further loads use only spare capacity, so that a long scan does not replace the contents of the cache. */
    private static final int MAX_LOAD_COUNT = 2;

    /** Passing a page whose rows were all deleted takes as long as stepping over this many keys. */
    private static final int KEYS_PER_EMPTY_PAGE = 16;

    private final CachedSnapshot snapshot;
    private final StoreSnapshot source;
    private final int maxGeneration;
    private final boolean reverse;
    private final boolean cacheOnly;

    // The part of the range that lies beyond the current page.
    private SearchKey from;
    private SearchKey to;

    private @Nullable Page page;
    private @Nullable StoreCursor sourceCursor;
    private boolean hasFirstSourceRow;
    private int rowIndex;

    /** The index after the last row to return from the current page, in the direction of the scan. */
    private int endIndex;

    private int loadCount;
    private long emptyPageCount;

    PageCursor(
            CachedSnapshot snapshot,
            StoreSnapshot source,
            int maxGeneration,
            SearchKey from,
            SearchKey to,
            boolean reverse,
            boolean cacheOnly) {
        this.snapshot = snapshot;
        this.source = source;
        this.maxGeneration = maxGeneration;
        this.from = from;
        this.to = to;
        this.reverse = reverse;
        this.cacheOnly = cacheOnly;
    }

    @Override
    public boolean next() {
        if (sourceCursor != null) {
            return sourceCursor.next();
        }
        if (reverse) {
            return --rowIndex > endIndex || moveBeforePage();
        }
        return ++rowIndex < endIndex || moveBeyondPage();
    }

    @Override
    public int skipEntries(byte @Nullable [] bound, int maxCount) {
        if (sourceCursor != null || page == null || reverse) {
            return 0;
        }
        int boundIndex = bound == null || !page.endsAfter(SearchKey.of(bound))
                ? endIndex
                : Math.min(endIndex, page.findCeilingIndex(bound));
        int skipCount = Math.clamp(boundIndex - rowIndex - 1L, 0, maxCount);
        rowIndex += skipCount;
        return skipCount;
    }

    @Override
    public long getSkippedKeyCount() {
        return emptyPageCount * KEYS_PER_EMPTY_PAGE + (sourceCursor == null ? 0 : sourceCursor.getSkippedKeyCount());
    }

    @Override
    public byte[] getKey() {
        return sourceCursor != null
                ? sourceCursor.getKey()
                : requireNonNull(page).copyKey(rowIndex);
    }

    @Override
    public byte[] getValue() {
        if (sourceCursor != null) {
            return sourceCursor.getValue();
        }
        return requireNonNull(page).readValue(rowIndex, source, cacheOnly);
    }

    @Override
    public byte[] getValuePrefix() {
        return sourceCursor != null
                ? sourceCursor.getValuePrefix()
                : requireNonNull(page).copyValuePrefix(rowIndex);
    }

    @Override
    public void close() {
        if (sourceCursor != null) {
            sourceCursor.close();
        }
    }

    /** Returns the next page if the cache admits it, and otherwise makes the first step of {@link #sourceCursor}. */
    private @Nullable Page seekSource() {
        if (cacheOnly) {
            snapshot.getSeekHistory().beginAttempt(from);
        }
        Page loaded = loadPage();
        if (loaded == null) {
            sourceCursor = source.scan(from.bytes(), to.bytes(), reverse, cacheOnly);
            hasFirstSourceRow = sourceCursor.next();
        }
        if (cacheOnly) {
            snapshot.getSeekHistory().recordSuccess(from);
        }
        return loaded;
    }

    private @Nullable Page loadPage() {
        if (loadCount++ < MAX_LOAD_COUNT) {
            return reverse ? snapshot.loadPageBefore(from, to, cacheOnly) : snapshot.loadPageForScan(from, cacheOnly);
        }
        return reverse || cacheOnly ? null : snapshot.loadPageIntoSpareCapacity(from, loadCount);
    }

    private void enterPage(Page entered) {
        page = entered;
        emptyPageCount += entered.getRowCount() == 0 ? 1 : 0;
    }

    private boolean moveBeyondPage() {
        while (from.isBefore(to)) {
            Page next = snapshot.findPage(from, maxGeneration);
            next = next == null ? seekSource() : next;
            if (next == null) {
                return hasFirstSourceRow;
            }
            enterPage(next);
            rowIndex = next.findCeilingIndex(from.bytes());
            boolean lastPage = next.endsAfter(to);
            endIndex = lastPage ? next.findCeilingIndex(to.bytes()) : next.getRowCount();
            from = lastPage ? to : next.getEnd();
            if (rowIndex < endIndex) {
                return true;
            }
        }
        return false;
    }

    private boolean moveBeforePage() {
        while (from.isBefore(to)) {
            Page previous = snapshot.findPageBefore(to, maxGeneration);
            previous = previous == null ? seekSource() : previous;
            if (previous == null) {
                return hasFirstSourceRow;
            }
            enterPage(previous);
            rowIndex = (previous.endsAfter(to) ? previous.findCeilingIndex(to.bytes()) : previous.getRowCount()) - 1;
            SearchKey pageStart = previous.getStart();
            boolean lastPage = !from.isBefore(pageStart);
            endIndex = (lastPage ? previous.findCeilingIndex(from.bytes()) : 0) - 1;
            to = lastPage ? from : pageStart;
            if (rowIndex > endIndex) {
                return true;
            }
        }
        return false;
    }
}
