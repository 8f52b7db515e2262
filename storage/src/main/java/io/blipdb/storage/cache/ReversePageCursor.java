package io.blipdb.storage.cache;

import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.index.SearchKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans backward through a short range, such as one customer's orders, that lies entirely in cached pages. */
final class ReversePageCursor implements StoreCursor {
    private static final int MAX_PAGE_COUNT = 4;

    /** The rows of one page from {@code startIndex} (inclusive) to {@code endIndex} (exclusive). */
    private record Slice(Page page, int startIndex, int endIndex) {}

    /** In key order. The last one contains the current row. */
    private final List<Slice> slices;

    private int readRowCount;

    private ReversePageCursor(List<Slice> slices) {
        this.slices = slices;
    }

    /** Returns null if the range is too long, or is not cached after one load. */
    static @Nullable StoreCursor open(CachedSnapshot snapshot, SearchKey from, SearchKey to, boolean cacheOnly) {
        List<Slice> slices = new ArrayList<>(MAX_PAGE_COUNT);
        SearchKey start = from;
        Page page = snapshot.findPage(start);
        if (page == null) {
            page = snapshot.loadPageForScan(start, cacheOnly);
        }
        while (page != null && slices.size() < MAX_PAGE_COUNT) {
            boolean lastPage = page.endsAfter(to);
            int endIndex = lastPage ? page.findCeilingIndex(to.bytes()) : page.getRowCount();
            slices.add(new Slice(page, page.findCeilingIndex(start.bytes()), endIndex));
            if (lastPage) {
                return new ReversePageCursor(slices);
            }
            start = page.getEnd();
            page = snapshot.findPage(start);
        }
        return null;
    }

    @Override
    public boolean next() {
        readRowCount++;
        while (!slices.isEmpty() && getRowIndex() < slices.getLast().startIndex) {
            slices.removeLast();
            readRowCount = 1;
        }
        return !slices.isEmpty();
    }

    @Override
    public byte[] getKey() {
        return slices.getLast().page.copyKey(getRowIndex());
    }

    @Override
    public byte[] getValue() {
        return slices.getLast().page.copyValue(getRowIndex());
    }

    @Override
    public void close() {}

    private int getRowIndex() {
        return slices.getLast().endIndex - readRowCount;
    }
}
