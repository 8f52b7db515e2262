package io.blipdb.storage.cache;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The cached pages of a store. Each drain starts a generation, and replaces the pages that it changes, so a page is
 * correct from its own generation to the latest one. Recency is counted in epochs; an epoch ends with each eviction and
 * each generation. Thread-safe. See {@code journal/range-cache.md}.
 */
final class PageCache {
    /** The limits of a page when it is loaded. Changes may double it before it is dropped. */
    static final int PAGE_ROW_COUNT = 64;

    static final int PAGE_BYTES = 8192;

    /** A page that is written but not read for this long is not worth updating. */
    private static final int MAX_IDLE_EPOCH_COUNT = 24;

    private final long capacityBytes;
    private final Executor executor;
    private final AdmissionPolicy admissionPolicy = new AdmissionPolicy();
    private final AttemptHistory seekHistory = new AttemptHistory();
    private final AttemptHistory pointReadHistory = new AttemptHistory();

    /** Held by an eviction or an update, which change the index outside this object's monitor while no page is added. */
    private final Object maintenanceLock = new Object();

    private volatile PageIndex pages = new PageIndex();
    private volatile int epoch;

    /** Only a snapshot of this generation adds pages. It starts with the update, before any snapshot has it. */
    private volatile int generation;

    /** False from the decision to evict until the eviction's end, and once the cache is closed. */
    private volatile boolean acceptingPages = true;

    /** Its failure is ignored, because a read of the same keys reports it. */
    private CompletableFuture<?> pendingLoad = CompletableFuture.allOf();

    private boolean closed;

    PageCache(long capacityBytes, Executor executor) {
        this.capacityBytes = capacityBytes;
        this.executor = executor;
    }

    AttemptHistory getSeekHistory() {
        return seekHistory;
    }

    AttemptHistory getPointReadHistory() {
        return pointReadHistory;
    }

    /** Returns a page of at most {@code maxGeneration} whose range contains {@code key}. */
    @Nullable
    Page findPage(SearchKey key, int maxGeneration) {
        Page page = pages.findFloor(key);
        return page == null || !page.endsAfter(key) || page.getGeneration() > maxGeneration
                ? null
                : recordUse(page, key);
    }

    /** Returns a page of at most {@code maxGeneration} whose range contains the keys immediately before {@code key}. */
    @Nullable
    Page findPageBefore(SearchKey key, int maxGeneration) {
        Page page = pages.findLower(key);
        return page == null || page.getEnd().isBefore(key) || page.getGeneration() > maxGeneration
                ? null
                : recordUse(page, page.getStart());
    }

    private Page recordUse(Page page, SearchKey key) {
        if (page.getLastUsedEpoch() != epoch) {
            page.setLastUsedEpoch(epoch);
        }
        if (page.countHit(AdmissionPolicy.MAX_COUNTED_HITS_PER_PAGE)) {
            admissionPolicy.recordHit(key);
        }
        return page;
    }

    /** Returns the start of the first page after {@code key}, or the end of the key space. */
    SearchKey findNextPageStart(SearchKey key) {
        return pages.findHigherStart(key);
    }

    /** Returns the last page that starts at or before {@code key}. Only its range may be used. */
    @Nullable
    Page findPrecedingPage(SearchKey key) {
        return pages.findFloor(key);
    }

    /** Returns the last page that starts before {@code key}. Only its range may be used. */
    @Nullable
    Page findLowerPage(SearchKey key) {
        return pages.findLower(key);
    }

    /** Returns the number of pages, at most {@code maxPageCount}, to load after a miss of {@code key}. */
    int admitPages(SearchKey key, int maxPageCount, int snapshotGeneration) {
        return acceptsPages(snapshotGeneration) ? admissionPolicy.admitPages(key, maxPageCount) : 0;
    }

    /** Returns how many more pages fit in the part of the capacity that an eviction retains. */
    synchronized long getSparePageCount(int snapshotGeneration) {
        return acceptsPages(snapshotGeneration) ? (getRetainedCapacityBytes() - pages.getSizeBytes()) / PAGE_BYTES : 0;
    }

    /** Runs {@code load} on the executor, unless another load is pending. */
    synchronized void startLoad(Runnable load) {
        if (acceptingPages && pendingLoad.isDone()) {
            pendingLoad = CompletableFuture.runAsync(load, executor);
        }
    }

    /** Ignores a page that a drain or a concurrent load has overtaken. */
    synchronized void addLoadedPage(Page page) {
        if (acceptsPages(page.getGeneration()) && !pages.overlapsPage(page)) {
            page.setLastUsedEpoch(epoch - 1);
            pages.putPage(page);
            startEvictionIfFull();
        }
    }

    /** Starts the generation that results from {@code changes}. No snapshot may have it before this returns. */
    void applyChanges(ChangeSource changes) {
        synchronized (maintenanceLock) {
            synchronized (this) {
                generation++;
                epoch++;
            }
            // Until the end, the readers of the previous generation still need the pages that cannot be updated.
            updatePages(changes).forEach(pages::putPage);
            synchronized (this) {
                startEvictionIfFull();
            }
        }
    }

    /** Releases the pages, and stops the use of the executor. No update may be running. */
    synchronized void close() {
        closed = true;
        acceptingPages = false;
        pages = new PageIndex();
    }

    private boolean acceptsPages(int snapshotGeneration) {
        return acceptingPages && snapshotGeneration == generation;
    }

    /** Visits only the pages that change, and returns the replacements of those that cannot be updated. */
    private List<Page> updatePages(ChangeSource changes) {
        List<Page> replacements = new ArrayList<>();
        var builder = new PageBuilder(2 * PAGE_ROW_COUNT, 2 * PAGE_BYTES);
        SearchKey next = SearchKey.EMPTY;
        for (byte[] changedKey;
                next.isBefore(PageIndex.FIRST_RESERVED_KEY)
                        && (changedKey = changes.findChangedKey(next.bytes())) != null; ) {
            SearchKey key = SearchKey.of(changedKey);
            Page page = pages.findFloor(key);
            if (page == null || !page.endsAfter(key)) {
                next = pages.findHigherStart(key);
                continue;
            }
            next = page.getEnd();
            boolean isIdle = epoch - page.getLastUsedEpoch() > MAX_IDLE_EPOCH_COUNT;
            Page updated = isIdle ? null : updatePage(page, next, changes, builder);
            if (updated != null) {
                pages.putPage(updated);
                continue;
            }
            replacements.add(Page.createPlaceholder(page.getStart()));
            // Appended rows overflow their page in each drain, and the next inserts need the gap behind them.
            byte[] lastKey = isIdle ? null : changes.findLastChangedKey(changedKey, next.bytes());
            Page gap = lastKey == null ? null : page.extractGapAfter(lastKey);
            if (gap != null) {
                replacements.add(gap);
            }
        }
        return replacements;
    }

    private @Nullable Page updatePage(Page page, SearchKey end, ChangeSource changes, PageBuilder builder) {
        List<Mutation> mutations = changes.takeMutations(end.bytes(), 2 * PAGE_ROW_COUNT);
        if (mutations == null) {
            return null;
        }
        builder.clearRows();
        page.mergeInto(builder, mutations);
        if (builder.hasOverflowed()) {
            return null;
        }
        Page updated = builder.buildPage(page.getStart(), end, generation);
        updated.inheritUsage(page);
        return updated;
    }

    private void startEvictionIfFull() {
        if (acceptingPages && pages.getSizeBytes() > capacityBytes) {
            acceptingPages = false;
            executor.execute(this::evictPages);
        }
    }

    /** Rebuilds the index from the most recently used pages that fill seven eighths of the capacity. */
    private void evictPages() {
        synchronized (maintenanceLock) {
            TreeMap<Integer, List<Page>> pagesByEpoch = pages.listPages().stream()
                    .filter(page -> !page.isPlaceholder())
                    .collect(groupingBy(Page::getLastUsedEpoch, TreeMap::new, toList()));
            var retained = new PageIndex();
            for (Page page : Iterables.concat(pagesByEpoch.descendingMap().values())) {
                if (retained.getSizeBytes() + page.getSizeBytes() <= getRetainedCapacityBytes()) {
                    retained.putPage(page);
                }
            }
            synchronized (this) {
                pages = closed ? pages : retained;
                epoch++;
                acceptingPages = !closed;
            }
        }
    }

    private long getRetainedCapacityBytes() {
        return capacityBytes / 8 * 7;
    }
}
