package io.blipdb.storage.cache;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import io.blipdb.storage.CacheMissException;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.index.SearchKey;
import java.util.Arrays;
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

    public void enableCache(long capacityBytes, Executor evictionExecutor) {
        cache = new PageCache(capacityBytes, evictionExecutor, new AdmissionPolicy(), 0);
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
        if (page == null) {
            page = loadPage(key, false);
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

    /** Returns a new page that starts at {@code key}, if the cache admits it and it needs no disk read. */
    @Nullable
    Page loadPage(SearchKey key, boolean scan) {
        PageCache pages = cache;
        if (pages == null || !pages.admitMiss(scan)) {
            return null;
        }
        // The caller may reuse its array.
        SearchKey start = SearchKey.of(key.bytes().clone());
        Page page = readPage(start, requireNonNullElse(pages.findNextPageStart(start), FIRST_RESERVED_KEY));
        if (!start.isBefore(page.getEnd())) {
            return null;
        }
        pages.addLoadedPage(page);
        return page;
    }

    private Page readPage(SearchKey start, SearchKey maxEnd) {
        var builder = new PageBuilder(PageCache.PAGE_ROW_COUNT, PageCache.PAGE_BYTES);
        byte[] lastKey = null;
        try (StoreCursor cursor = source.scan(start.bytes(), maxEnd.bytes(), false, true)) {
            while (cursor.next()) {
                lastKey = cursor.getKey();
                if (!builder.tryAddRow(new Mutation.Put(lastKey, cursor.getValue()))) {
                    return builder.buildPage(start, SearchKey.of(lastKey));
                }
            }
            return builder.buildPage(start, maxEnd);
        } catch (CacheMissException miss) {
            return builder.buildPage(
                    start, lastKey == null ? start : SearchKey.of(Arrays.copyOf(lastKey, lastKey.length + 1)));
        }
    }
}
