package io.blipdb.replication.capture;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/**
 * Reads the commits of one round on other threads, while their consumer encodes the earlier ones. The consumer reads a
 * group itself rather than wait for its start. No read overlaps the use of a commit that changes the catalog.
 */
final class ReadAheadQueue {
    private static final int GROUP_SIZE = 16;

    /** A longer round means a high rate or a backlog, as from reads that miss the cache. */
    private static final int MIN_PARALLEL_COMMIT_COUNT = 128;

    /** What the read of one commit can retain. */
    private static final int MAX_COMMIT_BYTES = 32 << 10;

    private final Queue<Supplier<List<PreviousValues.Writes>>> groups = new ArrayDeque<>();
    private final PreviousValues values;
    private final Iterator<CaptureTask.Commit> unreadCommits;
    private final ExecutorService readers;
    private final long maxGroupCount;
    private Iterator<PreviousValues.Writes> currentGroup = Collections.emptyIterator();
    private boolean endsWithCatalogChange;

    ReadAheadQueue(PreviousValues values, List<CaptureTask.Commit> commits, ExecutorService readers, long maxBytes) {
        this.values = values;
        this.unreadCommits = commits.iterator();
        this.readers = readers;
        this.maxGroupCount =
                commits.size() < MIN_PARALLEL_COMMIT_COUNT ? 1 : Math.ceilDiv(maxBytes, GROUP_SIZE * MAX_COMMIT_BYTES);
    }

    /** The caller must have finished with the previous commit. */
    PreviousValues.Writes takeCommit() {
        if (!currentGroup.hasNext()) {
            endsWithCatalogChange &= !groups.isEmpty();
            while (groups.size() < maxGroupCount && unreadCommits.hasNext() && !endsWithCatalogChange) {
                startGroup();
            }
            currentGroup = groups.remove().get().iterator();
        }
        return currentGroup.next();
    }

    private void startGroup() {
        List<CaptureTask.Commit> commits = new ArrayList<>(GROUP_SIZE);
        while (commits.size() < GROUP_SIZE && unreadCommits.hasNext() && !endsWithCatalogChange) {
            commits.add(unreadCommits.next());
            endsWithCatalogChange = commits.getLast().changesCatalog();
        }
        Supplier<List<PreviousValues.Writes>> group =
                Suppliers.memoize(() -> commits.stream().map(values::readAhead).toList());
        if (!groups.isEmpty()) {
            // A failure repeats on the consumer's thread.
            var _ = readers.submit(group::get);
        }
        groups.add(group);
    }
}
