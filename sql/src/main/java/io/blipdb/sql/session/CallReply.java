package io.blipdb.sql.session;

import io.blipdb.sql.session.program.CallResult;

/** Answers a statement that has run a CALL, or a part of one, or has the call continue. */
record CallReply(Session session, StatementRequest request, ExecutionControl control) {
    /** Returns false if the statement is a whole CALL that has succeeded, and now ends like any update. */
    boolean trySendResult(CallResult result, UpdateResult updateResult) {
        ProcedureCall call = session.findCall();
        if (call == null && result.suspension() != null) {
            call = new ProcedureCall(session, request, control.isInterrupted(), result.hasUsedData());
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

    /** Follows the rollback of a segment that has failed with {@code cause}. See {@link ProcedureCall#repeatStepwise}. */
    void repeatStepwise(Throwable cause, int statementCount) {
        ProcedureCall running = session.findCall();
        ProcedureCall call =
                running != null ? running : new ProcedureCall(session, request, control.isInterrupted(), false);
        session.runAfterLockRelease(
                session.getState().getTransaction().getLockRelease(), () -> call.repeatStepwise(cause, statementCount));
    }
}
