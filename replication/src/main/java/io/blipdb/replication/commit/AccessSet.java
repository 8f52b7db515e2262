package io.blipdb.replication.commit;

import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.ConflictWindow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of one transaction, searchable against the window from either side. A short transaction looks up each
 * of its accesses in the window. A large one indexes itself and looks up each newly committed access, so that repeated
 * checks cost in proportion to what has committed in between.
 */
public final class AccessSet {
    private static final int MIN_INDEXED_SIZE = 256;
    private static final int NOMINAL_ACCESSES_PER_WRITESET = 16;

    private final List<Access> accesses;
    private @Nullable AccessIndex index;
    private int indexedCount;

    /** Takes ownership of {@code accesses}. */
    public AccessSet(List<Access> accesses) {
        this.accesses = accesses;
    }

    public List<Access> getAccesses() {
        return accesses;
    }

    public void addAccess(Access access) {
        accesses.add(access);
    }

    public void truncateTo(int accessCount) {
        accesses.subList(accessCount, accesses.size()).clear();
        if (accessCount < indexedCount) {
            index = null;
            indexedCount = 0;
        }
    }

    /** Returns the number of lookups that {@link #findConflict} needs. */
    long estimateSearchCost(ConflictWindow window, long sinceSeqno) {
        if (window.getCertifiedSeqno() <= sinceSeqno) {
            return 0;
        }
        return shouldSearchFromWindow(window, sinceSeqno)
                ? estimateCommittedCount(window, sinceSeqno) + accesses.size() - indexedCount
                : accesses.size();
    }

    /** Returns one side of a conflict with a writeset in the window after {@code sinceSeqno}, or null. */
    @Nullable
    Access findConflict(ConflictWindow window, long sinceSeqno) {
        if (window.getCertifiedSeqno() <= sinceSeqno) {
            return null;
        }
        if (shouldSearchFromWindow(window, sinceSeqno)) {
            return window.findCommittedAccess(sinceSeqno, updateIndex()::conflictsAfter);
        }
        for (int accessIndex = 0; accessIndex < accesses.size(); accessIndex++) {
            Access access = accesses.get(accessIndex);
            if (window.hasConflict(access, sinceSeqno)) {
                return access;
            }
        }
        return null;
    }

    /** Returns the accesses for which the preceding {@link #findConflict} may have missed a purged writeset. */
    List<Access> listUncovered(ConflictWindow window, long sinceSeqno) {
        return window.coversAllKeyspaces(sinceSeqno)
                ? List.of()
                : accesses.stream()
                        .filter(access -> !window.coversAccess(access, sinceSeqno))
                        .toList();
    }

    private boolean shouldSearchFromWindow(ConflictWindow window, long sinceSeqno) {
        return accesses.size() > MIN_INDEXED_SIZE && estimateCommittedCount(window, sinceSeqno) < accesses.size();
    }

    private static long estimateCommittedCount(ConflictWindow window, long sinceSeqno) {
        return (window.getCertifiedSeqno() - sinceSeqno) * NOMINAL_ACCESSES_PER_WRITESET;
    }

    private AccessIndex updateIndex() {
        if (index == null) {
            index = new AccessIndex();
        }
        for (; indexedCount < accesses.size(); indexedCount++) {
            index.addAccess(accesses.get(indexedCount));
        }
        return index;
    }
}
