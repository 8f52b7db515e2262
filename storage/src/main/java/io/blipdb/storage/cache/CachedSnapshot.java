package io.blipdb.storage.cache;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.ReferenceCount;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A reference-counted snapshot that is read through a {@link PageCache} while it is the latest one. Thread-safe. */
public final class CachedSnapshot {
    /** Reading this many pages costs about as much as the seek through every sorted run that precedes it. */
    private static final int SCAN_PAGE_COUNT = 4;

    private static final int MAX_DOUBLING_COUNT = 7;

    private final StoreSnapshot source;
    private final ReferenceCount referenceCount = new ReferenceCount();
    private volatile @Nullable PageCache cache;

    /** Takes ownership of {@code source}, and starts with one reference and no cache. */
    public CachedSnapshot(StoreSnapshot source) {
        this.source = source;
    }

    /** {@code executor} runs evictions, and loads that need the disk. */
    public void enableCache(long capacityBytes, Executor executor) {
        cache = new PageCache(capacityBytes, executor, new AdmissionPolicy(), 0);
    }

    /** Enables the cache with the pages of {@code previous}, from which this snapshot differs by {@code changes}. */
    public void inheritCache(CachedSnapshot previous, ChangeSource changes) {
        cache = requireNonNull(previous.cache).createSuccessor(changes);
    }

    public void disableCache() {
        requireNonNull(cache).close();
        cache = null;
    }

    /** Adds a reference. The caller must already hold one. */
    public CachedSnapshot retain() {
        referenceCount.retain();
        return this;
    }

    public void release() {
        if (referenceCount.release()) {
            source.close();
        }
    }

    /** See {@link StoreSnapshot#get}. */
    public byte @Nullable [] findValue(SearchKey key, boolean cacheOnly) {
        Page page = findPage(key);
        if (page == null) {
            return readFromSource(key, cacheOnly);
        }
        int index = page.findCeilingIndex(key.bytes());
        return page.hasKeyAt(index, key.bytes()) ? page.readValue(index, source, cacheOnly) : null;
    }

    /** See {@link StoreSnapshot#scan}. */
    public StoreCursor openCursor(SearchKey from, SearchKey to, boolean reverse, boolean cacheOnly) {
        return new PageCursor(this, source, from, to, reverse, cacheOnly);
    }

    @Nullable
    Page findPage(SearchKey key) {
        PageCache pages = cache;
        return pages == null ? null : pages.findPage(key);
    }

    @Nullable
    Page findPageBefore(SearchKey key) {
        PageCache pages = cache;
        return pages == null ? null : pages.findPageBefore(key);
    }

    /**
     * Returns a new page that contains the end of the range from {@code from} to {@code to}, if the cache admits one.
     */
    @Nullable
    Page loadPageBefore(SearchKey from, SearchKey to, boolean cacheOnly) {
        PageCache pages = cache;
        // For a short range, one forward load suffices.
        Page last = findPage(from) == null && loadPageForScan(from, cacheOnly) != null ? findPageBefore(to) : null;
        if (last != null || pages == null || pages.admitPages(from, 1) == 0) {
            return last;
        }
        Page preceding = pages.findLowerPage(to);
        SearchKey gapStart = preceding != null && from.isBefore(preceding.getEnd()) ? preceding.getEnd() : from;
        SearchKey start = findStartOfLastRows(gapStart, to, cacheOnly);
        if (start.isBefore(to)) {
            new PageLoader(pages, start).loadPages(source, 1, cacheOnly);
        }
        return pages.findPageBefore(to);
    }

    /** Returns a key at or after {@code from} such that the rows from it to {@code to} fit in one page. */
    private SearchKey findStartOfLastRows(SearchKey from, SearchKey to, boolean cacheOnly) {
        byte[] start = to.bytes();
        int sizeBytes = 0;
        try (StoreCursor cursor = source.scan(from.bytes(), to.bytes(), true, cacheOnly)) {
            for (int rowCount = 0; rowCount < PageCache.PAGE_ROW_COUNT / 2; rowCount++) {
                if (!cursor.next()) {
                    return from;
                }
                byte[] key = cursor.getKey();
                sizeBytes += key.length + cursor.getValue().length;
                if (sizeBytes > PageCache.PAGE_BYTES) {
                    break;
                }
                start = key;
            }
        }
        return SearchKey.of(start);
    }

    /** Returns a new page that contains {@code key}, if the cache admits one. */
    @Nullable
    Page loadPageForScan(SearchKey key, boolean cacheOnly) {
        PageCache pages = cache;
        int pageCount = pages == null ? 0 : pages.admitPages(key, SCAN_PAGE_COUNT);
        return pages == null || pageCount == 0
                ? null
                : new PageLoader(pages, key).loadPages(source, pageCount, cacheOnly);
    }

    /**
     * Returns a new page that contains {@code key}, if the cache has spare capacity. It may read the disk. The loads of
     * a scan double with their {@code loadNumber}, so that it needs few seeks and still reads little that it does not
     * use.
     */
    @Nullable
    Page loadPageIntoSpareCapacity(SearchKey key, int loadNumber) {
        PageCache pages = cache;
        int maxPageCount = SCAN_PAGE_COUNT << Math.min(loadNumber - 1, MAX_DOUBLING_COUNT);
        int pageCount = pages == null ? 0 : Math.clamp(pages.getSparePageCount(), 0, maxPageCount);
        return pages != null && pageCount > SCAN_PAGE_COUNT
                ? new PageLoader(pages, key).loadPages(source, pageCount, false)
                : null;
    }

    private byte @Nullable [] readFromSource(SearchKey key, boolean cacheOnly) {
        PageCache pages = cache;
        if (pages == null) {
            return source.get(key.bytes(), cacheOnly);
        }
        RecentRows recentRows = pages.getRecentRows();
        byte[] recentValue = recentRows.findValue(key.bytes());
        if (recentValue != null) {
            return recentValue;
        }
        recordPointMiss(pages, key);
        byte[] value = source.get(key.bytes(), cacheOnly);
        if (value != null) {
            recentRows.addRow(key.bytes(), value);
        }
        return value;
    }

    /** Loads in the background, because the read itself may need no block at all, whereas the page needs several. */
    private void recordPointMiss(PageCache pages, SearchKey key) {
        if (AdmissionPolicy.isSampled() && pages.admitPages(key, 1) > 0) {
            var loader = new PageLoader(pages, key);
            pages.startLoad(() -> runIfOpen(() -> loader.loadPages(source, 1, false)));
        }
    }

    private void runIfOpen(Runnable action) {
        if (referenceCount.tryRetain()) {
            try {
                action.run();
            } finally {
                release();
            }
        }
    }
}
