package io.blipdb.sql.session;

/**
 * How a request continues if the commit that is about to start succeeds. See {@link Client#prepareCommit}.
 *
 * @param hasMoreResults whether the request continues at {@code resumeOffset}
 * @param resumeOffset the offset in the request's text of the first statement that {@code response} does not answer
 */
public record PendingCommit(Response response, UpdateResult updateResult, boolean hasMoreResults, int resumeOffset) {
    /** What the committing statement sends. */
    public enum Response {
        /** The commit precedes the statement, which is then executed with no open transaction. COMMIT is one such. */
        NONE,
        /** {@link Client#finishUpdate} with {@code updateResult}. */
        UPDATE,
        /** {@link Client#finishResultSet} after the rows, which the client has been given. */
        RESULT_SET
    }
}
