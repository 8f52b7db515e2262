package io.blipdb.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the candidate rows of one execution of a SKIP_LOCKED read; see {@link Transaction#beginReservation}. Only
 * {@link #offerKey} and {@link #complete} are required. The other methods save work beside many concurrent reads.
 */
public interface RowReservation extends AutoCloseable {
    /**
     * Lets this read share a scan with those that have an equal {@code query}. On equal data, they must offer equal rows
     * of the keyspace {@code keyspaceId}.
     *
     * @return the rows that such a scan has locked for this statement, as they were offered; or null if the caller has to
     *     scan. A caller that needs more of them calls {@link #complete}.
     */
    @Nullable
    List<Object> shareScan(Object query, int keyspaceId);

    /** Precedes a scan from {@code startKey}. It throws {@link RestartStatementException} to wait for other reads there. */
    void beginScan(byte[] startKey);

    /** Returns whether the row {@code key} is skipped whatever its values are, so that it need not be loaded. */
    boolean isSkipped(byte[] key);

    /** Follows a skipped row. Returns true if all further rows of {@code keyspaceId} are skipped too. */
    boolean skipsAllRows(int keyspaceId);

    /** Takes the next {@code row} that passes the filter, in result order. Returns false once it has enough. */
    boolean offerRow(byte[] key, Object row);

    /** Like {@link #offerRow}, for a read that shares no scan. */
    default boolean offerKey(byte[] key) {
        return offerRow(key, key);
    }

    /** Declares that the scan has another effect than its rows, such as a warning or a lock, which other statements would lack. */
    void stopSharing();

    /** Returns if no further lock can be had, and otherwise throws {@link RestartStatementException}. */
    void complete();

    @Override
    void close();
}
