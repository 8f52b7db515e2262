package io.blipdb.storage.cache;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A reference-counted snapshot that is read through a {@link PageCache} while it is the latest one. Thread-safe. */
public final class CachedSnapshot {
    private static final SearchKey FIRST_RESERVED_KEY = SearchKey.of(Ints.toByteArray(-1));

    private final StoreSnapshot source;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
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
        referenceCount.incrementAndGet();
        return this;
    }

    public void release() {
        if (referenceCount.decrementAndGet() == 0) {
            source.close();
        }
    }

    /** See {@link StoreSnapshot#get}. */
    public byte @Nullable [] findValue(SearchKey key, boolean cacheOnly) {
        Page page = findPage(key);
        PageCache pages = cache;
        if (page == null && pages != null && pages.admitPointMiss(key)) {
            page = loadPage(pages, key);
        }
        if (page == null) {
            return source.get(key.bytes(), cacheOnly);
        }
        int index = page.findCeilingIndex(key.bytes());
        return page.hasKeyAt(index, key.bytes()) ? page.copyValue(index) : null;
    }

    /** See {@link StoreSnapshot#scan}. A reverse scan bypasses the cache. */
    public StoreCursor openCursor(SearchKey from, SearchKey to, boolean reverse, boolean cacheOnly) {
        return reverse
                ? source.scan(from.bytes(), to.bytes(), true, cacheOnly)
                : new PageCursor(this, source, from, to, cacheOnly);
    }

    @Nullable
    Page findPage(SearchKey key) {
        PageCache pages = cache;
        return pages == null ? null : pages.findPage(key);
    }

    @Nullable
    Page loadPageForScan(SearchKey key) {
        PageCache pages = cache;
        return pages != null && pages.admitScanMiss(key) ? loadPage(pages, key) : null;
    }

    /** Returns a new page that starts at {@code key}. One that needs the disk is loaded in the background. */
    private @Nullable Page loadPage(PageCache pages, SearchKey key) {
        // The caller may reuse its array.
        SearchKey start = SearchKey.of(key.bytes().clone());
        Page page = readPage(pages, start, true);
        if (page.endsAfter(start)) {
            pages.addLoadedPage(page);
            return page;
        }
        pages.startLoad(() -> loadPageFromDisk(pages, start));
        return null;
    }

    private void loadPageFromDisk(PageCache pages, SearchKey start) {
        if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0) {
            try {
                Page page = readPage(pages, start, false);
                if (page.endsAfter(start)) {
                    pages.addLoadedPage(page);
                }
            } finally {
                release();
            }
        }
    }

    /** The page ends at the next cached page, at the first row that does not fit, or before a cache miss. */
    private Page readPage(PageCache pages, SearchKey start, boolean cacheOnly) {
        SearchKey maxEnd = requireNonNullElse(pages.findNextPageStart(start), FIRST_RESERVED_KEY);
        List<Mutation.Put> rows = new ArrayList<>(PageCache.PAGE_ROW_COUNT);
        int sizeBytes = 0;
        try (StoreCursor cursor = source.scan(start.bytes(), maxEnd.bytes(), false, cacheOnly)) {
            while (cursor.next()) {
                var row = new Mutation.Put(cursor.getKey(), cursor.getValue());
                int rowBytes = row.key().length + row.length();
                if (rows.size() == PageCache.PAGE_ROW_COUNT || rowBytes > PageCache.PAGE_BYTES - sizeBytes) {
                    return Page.of(start, SearchKey.of(row.key()), rows, sizeBytes);
                }
                rows.add(row);
                sizeBytes += rowBytes;
            }
            return Page.of(start, maxEnd, rows, sizeBytes);
        } catch (CacheMissException miss) {
            SearchKey end = rows.isEmpty()
                    ? start
                    : SearchKey.of(Bytes.concat(rows.getLast().key(), new byte[1]));
            return Page.of(start, end, rows, sizeBytes);
        }
    }
}
