package io.blipdb.testkit.interleaving;

import java.util.List;

/**
 * Everything that one statement told its client.
 *
 * @param errorNumber 0 for a success
 * @param summary the counts of rows and warnings, or the message of an error
 */
record Response(int errorNumber, List<List<String>> rows, long insertId, String summary) {
    static final int CONFLICT = 1213;
    static final int NOT_PRIMARY = 1047;
    static final int LOCK_NOT_AVAILABLE = 3572;
    static final int CONNECTION_CLOSED = 2013;

    static Response ofError(int errorNumber, String message) {
        return new Response(errorNumber, List.of(), 0, message);
    }

    boolean endsTransaction() {
        return errorNumber == CONFLICT || errorNumber == NOT_PRIMARY;
    }

    /** Returns the first value of each row. */
    List<String> listKeys() {
        return rows.stream().map(List::getFirst).toList();
    }

    @Override
    public String toString() {
        return errorNumber != 0 ? "error " + errorNumber + " " + summary : rows + " id " + insertId + ", " + summary;
    }
}
