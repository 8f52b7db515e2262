package io.blipdb.sql.session;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.session.variable.StatementSettings;
import io.blipdb.sql.type.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link QueryBatch} reads of a session, in one object instead of thirty that are out of the CPU's cache. The session is in
 * autocommit mode, and has no transaction, lock, condition or statement limit. The copy is valid until the session's next request.
 */
public final class IdleSession implements SessionSummary {
    private final Session session;
    private final SessionState state;
    private final StatementSettings statementSettings;
    private final PlanningSettings planningSettings;
    private final Account account;
    private final long catalogVersion;
    private final long lockOwnerId;
    private final long lastInsertId;
    private long foundRowCount;

    /** {@code account} is that of {@code session} in the catalog of {@code catalogVersion}. */
    IdleSession(Session session, SessionStatus status, Account account, long catalogVersion) {
        this.session = session;
        this.account = account;
        this.catalogVersion = catalogVersion;
        state = session.getState();
        statementSettings = state.getVariables().getStatementSettings();
        planningSettings = state.getPlanningSettings();
        lockOwnerId = status.lockOwnerId();
        lastInsertId = status.lastInsertId();
        foundRowCount = status.foundRowCount();
    }

    @Override
    public StatementSettings getStatementSettings() {
        return statementSettings;
    }

    @Override
    public PlanningSettings getPlanningSettings() {
        return planningSettings;
    }

    @Override
    public long getConditionCount() {
        return 0;
    }

    @Override
    public boolean isInTransaction() {
        return false;
    }

    @Override
    public boolean isAutocommitEnabled() {
        return true;
    }

    /** Like {@link SessionMigration#exportStatus}, after a query of a batch. */
    public void exportStatus(ByteWriter output) {
        SessionStatus.ofIdleSession(lockOwnerId, -1, foundRowCount, lastInsertId)
                .writeTo(output);
    }

    /** Returns an object that {@link #recordQuery} writes. */
    public SessionState getState() {
        return state;
    }

    public Session getSession() {
        return session;
    }

    /** Returns null unless the session has last used {@code catalog}. */
    @Nullable
    Account findAccount(Catalog catalog) {
        return catalog.getVersion() == catalogVersion ? account : null;
    }

    long getFoundRowCount() {
        return foundRowCount;
    }

    void recordQuery(long newFoundRowCount) {
        foundRowCount = newFoundRowCount;
        state.setFoundRowCount(newFoundRowCount);
        state.setRowCount(-1);
    }
}
