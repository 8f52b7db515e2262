package io.blipdb.storage.cache;

import io.blipdb.storage.ReferenceCount;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A reference-counted snapshot that is read through the {@link PageCache} of its store. Thread-safe.
 *
 * <p>With {@code hasNextChanges}, the caller reads all changes of the next generation from elsewhere, in preference to
 * this snapshot. It may then use the pages that already have them.
 */
public final class CachedSnapshot {
    /** Reading this many pages costs about as much as the seek through every sorted run that precedes it. */
    private static final int SCAN_PAGE_COUNT = 4;

    private static final int MAX_DOUBLING_COUNT = 7;

    private final StoreSnapshot source;
    private final ReferenceCount referenceCount = new ReferenceCount();
    private final PageCache pages;
    private final int generation;

    /** Only the latest snapshot has them, so those of long transactions do not each retain their own. */
    private volatile @Nullable RecentRows recentRows;

    /**
     * Takes ownership of {@code source}, and starts with one reference and an empty cache. {@code executor} runs
     * evictions, and loads that need the disk.
     */
    public CachedSnapshot(StoreSnapshot source, long capacityBytes, Executor executor) {
        this(source, new PageCache(capacityBytes, executor), 0, new RecentRows());
    }

    private CachedSnapshot(StoreSnapshot source, PageCache pages, int generation, @Nullable RecentRows recentRows) {
        this.source = source;
        this.pages = pages;
        this.generation = generation;
        this.recentRows = recentRows;
    }

    /** Wraps the snapshot of the next generation. It must not be read before {@link #applyChanges} has returned. */
    public CachedSnapshot createSuccessor(StoreSnapshot nextSource) {
        return new CachedSnapshot(nextSource, pages, generation + 1, new RecentRows());
    }

    /** Like {@link #createSuccessor}, for a snapshot with only some changes. It uses the pages that have none. */
    public CachedSnapshot createIntermediate(StoreSnapshot nextSource) {
        return new CachedSnapshot(nextSource, pages, generation, null);
    }

    /** Updates the cache with the {@code changes} that lead from this snapshot, the latest one, to its successor. */
    public void applyChanges(ChangeSource changes) {
        pages.applyChanges(changes);
    }

    public void releaseRecentRows() {
        recentRows = null;
    }

    /** Releases the pages of all generations. Their snapshots stay valid. */
    public void closeCache() {
        releaseRecentRows();
        pages.close();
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

    /** See {@link StoreSnapshot#retainsReplacedData}. */
    public boolean retainsReplacedData() {
        return source.retainsReplacedData();
    }

    /** See {@link StoreSnapshot#get}. */
    public byte @Nullable [] findValue(SearchKey key, boolean hasNextChanges, boolean cacheOnly) {
        Page page = pages.findPage(key, getMaxGeneration(hasNextChanges));
        if (page == null) {
            return readFromSource(key, cacheOnly);
        }
        int index = page.findCeilingIndex(key.bytes());
        return page.hasKeyAt(index, key.bytes()) ? page.readValue(index, source, cacheOnly) : null;
    }

    /** See {@link StoreSnapshot#scan}. */
    public StoreCursor openCursor(
            SearchKey from, SearchKey to, boolean hasNextChanges, boolean reverse, boolean cacheOnly) {
        return new PageCursor(this, source, getMaxGeneration(hasNextChanges), from, to, reverse, cacheOnly);
    }

    AttemptHistory getSeekHistory() {
        return pages.getSeekHistory();
    }

    @Nullable
    Page findPage(SearchKey key, int maxGeneration) {
        return pages.findPage(key, maxGeneration);
    }

    @Nullable
    Page findPageBefore(SearchKey key, int maxGeneration) {
        return pages.findPageBefore(key, maxGeneration);
    }

    /**
     * Returns a new page that contains the end of the range from {@code from} to {@code to}, if the cache admits one.
     */
    @Nullable
    Page loadPageBefore(SearchKey from, SearchKey to, boolean cacheOnly) {
        // For a short range, one forward load suffices.
        Page last = findPage(from, generation) == null && loadPageForScan(from, cacheOnly) != null
                ? findPageBefore(to, generation)
                : null;
        if (last != null || pages.admitPages(from, 1, generation) == 0) {
            return last;
        }
        Page preceding = pages.findLowerPage(to);
        SearchKey gapStart = preceding != null && from.isBefore(preceding.getEnd()) ? preceding.getEnd() : from;
        SearchKey start = findStartOfLastRows(gapStart, to, cacheOnly);
        if (start.isBefore(to)) {
            new PageLoader(pages, generation, start).loadPages(source, 1, cacheOnly);
        }
        return pages.findPageBefore(to, generation);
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
        int pageCount = pages.admitPages(key, SCAN_PAGE_COUNT, generation);
        return pageCount == 0 ? null : new PageLoader(pages, generation, key).loadPages(source, pageCount, cacheOnly);
    }

    /**
     * Returns a new page that contains {@code key}, if the cache has spare capacity. It may read the disk. The loads of
     * a scan double with their {@code loadNumber}, so that it needs few seeks and still reads little that it does not
     * use.
     */
    @Nullable
    Page loadPageIntoSpareCapacity(SearchKey key, int loadNumber) {
        int maxPageCount = SCAN_PAGE_COUNT << Math.min(loadNumber - 1, MAX_DOUBLING_COUNT);
        int pageCount = Math.clamp(pages.getSparePageCount(generation), 0, maxPageCount);
        return pageCount > SCAN_PAGE_COUNT
                ? new PageLoader(pages, generation, key).loadPages(source, pageCount, false)
                : null;
    }

    private int getMaxGeneration(boolean hasNextChanges) {
        return hasNextChanges ? generation + 1 : generation;
    }

    private byte @Nullable [] readFromSource(SearchKey key, boolean cacheOnly) {
        RecentRows rows = recentRows;
        if (rows == null) {
            return source.get(key.bytes(), cacheOnly);
        }
        byte[] recentValue = rows.findValue(key.bytes());
        if (recentValue != null) {
            return recentValue;
        }
        recordPointMiss(key);
        byte[] value = cacheOnly ? attemptCacheOnlyRead(key) : source.get(key.bytes(), false);
        if (value != null) {
            rows.addRow(key.bytes(), value);
        }
        return value;
    }

    private byte @Nullable [] attemptCacheOnlyRead(SearchKey key) {
        pages.getPointReadHistory().beginAttempt(key);
        byte[] value = source.get(key.bytes(), true);
        pages.getPointReadHistory().recordSuccess(key);
        return value;
    }

    /** Loads in the background, because the read itself may need no block at all, whereas the page needs several. */
    private void recordPointMiss(SearchKey key) {
        if (AdmissionPolicy.isSampled() && pages.admitPages(key, 1, generation) > 0) {
            var loader = new PageLoader(pages, generation, key);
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
