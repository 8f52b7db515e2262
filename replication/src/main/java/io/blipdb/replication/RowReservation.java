package io.blipdb.replication;

/** Collects the candidate rows of a SKIP_LOCKED read; see {@link Transaction#beginReservation}. */
public interface RowReservation {
    /** Takes the key of the next row that passes the filter, in result order. Returns false once it has enough. */
    boolean offerKey(byte[] key);

    /** Returns if no further lock can be had, and otherwise throws {@link RestartStatementException}. */
    void complete();
}
