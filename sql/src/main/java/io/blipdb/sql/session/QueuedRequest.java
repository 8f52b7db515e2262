package io.blipdb.sql.session;

import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.plan.PreparedStatement;
import org.jspecify.annotations.Nullable;

/** A request that the client has sent without waiting for the current response. It is only examined, never answered. */
public final class QueuedRequest {
    private final StatementRequest firstStatement;

    private QueuedRequest(StatementRequest firstStatement) {
        this.firstStatement = firstStatement;
    }

    public static QueuedRequest ofText(RequestText text) {
        return new QueuedRequest(StatementRequest.ofText(text, 0));
    }

    public static QueuedRequest ofPrepared(PreparedStatement statement, @Nullable Object[] parameters) {
        return new QueuedRequest(StatementRequest.ofPrepared(statement, parameters));
    }

    StatementRequest getFirstStatement() {
        return firstStatement;
    }
}
