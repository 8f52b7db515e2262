package io.blipdb.sql.session;

import io.blipdb.sql.session.program.CallResult;
import org.jspecify.annotations.Nullable;

/**
 * How a request continues if the commit that is about to start succeeds. See {@link Client#prepareCommit}.
 *
 * @param hasMoreResults whether the request continues at {@code resumeOffset}
 * @param resumeOffset the offset in the request's text of the first statement that {@code response} does not answer
 * @param call the result sets that precede {@code response}, and any error that replaces it, if the statement is a CALL
 */
public record PendingCommit(
        Response response,
        UpdateResult updateResult,
        boolean hasMoreResults,
        int resumeOffset,
        @Nullable CallResult call) {
    public PendingCommit(Response response, UpdateResult updateResult, boolean hasMoreResults, int resumeOffset) {
        this(response, updateResult, hasMoreResults, resumeOffset, null);
    }

    /** Returns false for a commit that a CALL continues after. Another node could not resume that. */
    boolean isFinal() {
        return call == null || call.suspension() == null;
    }

    /** An error ends the request. */
    PendingCommit withContinuation(boolean hasNextStatement, int nextOffset) {
        return new PendingCommit(
                response, updateResult, hasNextStatement && (call == null || call.error() == null), nextOffset, call);
    }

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
