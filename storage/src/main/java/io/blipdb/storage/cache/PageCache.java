package io.blipdb.storage.cache;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.index.SearchKey;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The cached pages of one snapshot. Concurrent loads may make pages overlap, which is harmless because each is correct.
 * Recency is counted in epochs; an epoch ends with each eviction and each successor. Thread-safe.
 */
final class PageCache {
    /** The limits of a page when it is loaded. Changes may double it before it is dropped. */
    static final int PAGE_ROW_COUNT = 64;

    static final int PAGE_BYTES = 8192;

    /** A page that is written but not read for this long is not worth updating. */
    private static final int MAX_IDLE_EPOCH_COUNT = 24;

    private final long capacityBytes;
    private final Executor executor;
    private final AdmissionPolicy admissionPolicy;
    private final RecentRows recentRows = new RecentRows();
    private volatile PageIndex pages = new PageIndex();
    private volatile int epoch;

    /** False during an eviction, and once the cache is closed. */
    private volatile boolean acceptingPages = true;

    /** Its failure is ignored, because a read of the same keys reports it. */
    private CompletableFuture<?> pendingLoad = CompletableFuture.allOf();

    private long sizeBytes;
    private boolean closed;

    PageCache(long capacityBytes, Executor executor, AdmissionPolicy admissionPolicy, int epoch) {
        this.capacityBytes = capacityBytes;
        this.executor = executor;
        this.admissionPolicy = admissionPolicy;
        this.epoch = epoch;
    }

    /** They are released with the cache, so the snapshots of long transactions do not each retain their own. */
    RecentRows getRecentRows() {
        return recentRows;
    }

    /** Returns a page whose range contains {@code key}. */
    @Nullable
    Page findPage(SearchKey key) {
        Page page = pages.findFloor(key);
        return page == null || !page.endsAfter(key) ? null : recordUse(page, key);
    }

    /** Returns a page whose range contains the keys immediately before {@code key}. */
    @Nullable
    Page findPageBefore(SearchKey key) {
        Page page = pages.findLower(key);
        return page == null || page.getEnd().isBefore(key) ? null : recordUse(page, page.getStart());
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

    /** Returns the last page that starts at or before {@code key}. */
    @Nullable
    Page findPrecedingPage(SearchKey key) {
        return pages.findFloor(key);
    }

    /** Returns the last page that starts before {@code key}. */
    @Nullable
    Page findLowerPage(SearchKey key) {
        return pages.findLower(key);
    }

    /** Returns the number of pages, at most {@code maxPageCount}, to load after a miss of {@code key}. */
    int admitPages(SearchKey key, int maxPageCount) {
        return acceptingPages ? admissionPolicy.admitPages(key, maxPageCount) : 0;
    }

    /** Returns how many more pages fit in the part of the capacity that an eviction retains. */
    synchronized long getSparePageCount() {
        return acceptingPages ? (getRetainedCapacityBytes() - sizeBytes) / PAGE_BYTES : 0;
    }

    /** Runs {@code load} on the executor, unless another load is pending. */
    synchronized void startLoad(Runnable load) {
        if (acceptingPages && pendingLoad.isDone()) {
            pendingLoad = CompletableFuture.runAsync(load, executor);
        }
    }

    void addLoadedPage(Page page) {
        page.setLastUsedEpoch(epoch - 1);
        addPage(page);
    }

    /** Returns the cache of the snapshot that results from {@code changes}. Unchanged pages are shared. */
    PageCache createSuccessor(ChangeSource changes) {
        var successor = new PageCache(capacityBytes, executor, admissionPolicy, epoch + 1);
        var builder = new PageBuilder(2 * PAGE_ROW_COUNT, 2 * PAGE_BYTES);
        for (Page page : listPages()) {
            Page updated = updatePage(page, changes, builder);
            if (updated != null) {
                successor.putPage(updated);
            }
        }
        successor.startEvictionIfFull();
        return successor;
    }

    /** Stops the use of the executor. */
    synchronized void close() {
        closed = true;
        acceptingPages = false;
    }

    private @Nullable Page updatePage(Page page, ChangeSource changes, PageBuilder builder) {
        boolean idle = epoch - page.getLastUsedEpoch() > MAX_IDLE_EPOCH_COUNT;
        List<Mutation> mutations = changes.listMutations(page.getStart(), page.getEnd(), idle ? 0 : 2 * PAGE_ROW_COUNT);
        if (mutations == null) {
            return null;
        } else if (mutations.isEmpty()) {
            return page;
        }
        builder.clearRows();
        page.mergeInto(builder, mutations);
        if (builder.hasOverflowed()) {
            return null;
        }
        Page updated = builder.buildPage(page.getStart(), page.getEnd());
        updated.inheritUsage(page);
        return updated;
    }

    private synchronized void addPage(Page page) {
        if (acceptingPages) {
            putPage(page);
            startEvictionIfFull();
        }
    }

    private void putPage(Page page) {
        pages.putPage(page);
        sizeBytes += page.getSizeBytes();
    }

    private void startEvictionIfFull() {
        if (sizeBytes > capacityBytes) {
            acceptingPages = false;
            executor.execute(this::evictPages);
        }
    }

    /** Rebuilds the index from the most recently used pages that fill three quarters of the capacity. */
    private void evictPages() {
        TreeMap<Integer, List<Page>> pagesByEpoch =
                listPages().stream().collect(groupingBy(Page::getLastUsedEpoch, TreeMap::new, toList()));
        PageIndex retained = new PageIndex();
        long retainedBytes = 0;
        for (Page page : Iterables.concat(pagesByEpoch.descendingMap().values())) {
            if (retainedBytes + page.getSizeBytes() <= getRetainedCapacityBytes()) {
                retained.putPage(page);
                retainedBytes += page.getSizeBytes();
            }
        }
        synchronized (this) {
            pages = retained;
            sizeBytes = retainedBytes;
            epoch++;
            acceptingPages = !closed;
        }
    }

    private long getRetainedCapacityBytes() {
        return capacityBytes / 4 * 3;
    }

    private synchronized List<Page> listPages() {
        return pages.listPages();
    }
}
