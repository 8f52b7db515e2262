package io.blipdb.sql.session;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.program.CallPosition;
import io.blipdb.sql.session.program.CallResult;

/** Answers a statement that has run a CALL, or a part of one, or has the call continue. */
record CallReply(Session session, StatementRequest request, ExecutionControl control) {
    /** Returns false if the statement is a whole CALL that has succeeded, and now ends like any update. */
    boolean trySendResult(CallResult result, UpdateResult updateResult) {
        ProcedureCall call = session.findCall();
        if (call == null && result.suspension() != null) {
            call = new ProcedureCall(
                    session, request, result.suspension().position(), control.isInterrupted(), result.hasUsedData());
        }
        if (call != null) {
            call.completeSegment(result, updateResult);
            return true;
        }
        result.resultSets().forEach(session.getClient()::sendResultSet);
        if (result.error() != null) {
            session.getClient().finishWithError(result.error());
        }
        return result.error() != null;
    }

    /** Repeats the {@code segment} that a lock {@code error} has undone, so that its earlier statements remain and its handlers run. Returns false if the error ends the call. */
    boolean tryRepeatStepwise(SqlException error, CallSegment segment) {
        CallPosition start = segment.findStart();
        boolean isLockError = error.getCode() == ErrorCode.LOCK_WAIT_TIMEOUT
                || error.getCode() == ErrorCode.LOCK_NOWAIT
                || error.getCode() == ErrorCode.LOCK_DEADLOCK;
        if (!isLockError || start == null || start.isStepwise()) {
            return false;
        }
        if (error.getCode() == ErrorCode.LOCK_DEADLOCK && !segment.wasAutocommitted() && !segment.hasMetHandler()) {
            return false;
        }
        ProcedureCall call = session.findCall();
        (call != null ? call : new ProcedureCall(session, request, start, control.isInterrupted(), false))
                .repeatStepwise(start, error, segment.wasAutocommitted());
        return true;
    }
}
