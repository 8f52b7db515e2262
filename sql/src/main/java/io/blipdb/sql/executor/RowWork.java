package io.blipdb.sql.executor;

/** The kinds of work on one row, weighted by the time that they take. */
public enum RowWork {
    /** A row in memory, as in a sort or a hash table. */
    BUFFERED(1),
    /** The next entry of an open cursor. */
    SCANNED(4),
    /** A row that is read or written by key. */
    KEYED(16);

    private final int weight;

    RowWork(int weight) {
        this.weight = weight;
    }

    public int getWeight() {
        return weight;
    }
}
