package io.blipdb.sql.session;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.StatementLimits;
import io.blipdb.sql.session.state.SessionTransaction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies the {@link StatementLimits} of its session's account to one statement. */
final class StatementLimiter {
    private final Session session;
    private final StatementRequest request;
    private final AccountIdentity account;
    private final StatementLimits limits;
    private StatementSlots.@Nullable Slot slot;

    private StatementLimiter(
            Session session, StatementRequest request, AccountIdentity account, StatementLimits limits) {
        this.session = session;
        this.request = request;
        this.account = account;
        this.limits = limits;
    }

    /** Returns null if the account has no limits, or if the planned {@code request} only ends a transaction. */
    static @Nullable StatementLimiter create(Session session, StatementRequest request, boolean canBlock) {
        Account account =
                session.getAccount(null, session.getEngine().getLocalCatalog().getLatest(canBlock));
        StatementLimits limits = account.statementLimits();
        return limits == null || request.onlyEndsTransaction() || request.isRollback()
                ? null
                : new StatementLimiter(session, request, account.getIdentity(), limits);
    }

    /** Returns the shorter of the account's timeout and {@code sessionMillis}, where 0 is none. */
    long limitTimeoutMillis(long sessionMillis) {
        long accountMillis = limits.timeoutMillis();
        ProcedureCall call = session.findCall();
        if (call != null && accountMillis > 0) {
            accountMillis = Math.max(1, call.limitDuration(accountMillis));
        }
        return accountMillis == 0 || sessionMillis == 0
                ? Math.max(accountMillis, sessionMillis)
                : Math.min(accountMillis, sessionMillis);
    }

    /** Returns what the statement has to await before it takes a snapshot or a lock, or null. */
    @Nullable
    CompletableFuture<?> awaitSlot() {
        if (slot == null && limits.maxConcurrentCount() > 0 && request.getPlan().usesTransaction()) {
            slot = session.getEngine()
                    .getSessions()
                    .getStatementSlots()
                    .requestSlot(account, limits.maxConcurrentCount(), mayWait(session, request));
        }
        return slot == null ? null : slot.getGrant();
    }

    void releaseSlot() {
        if (slot != null) {
            slot.release();
            slot = null;
        }
    }

    /** The running statements may be waiting for this session's locks, which no deadlock detection would see. */
    static boolean mayWait(Session session, StatementRequest request) {
        SessionTransaction transaction = session.getState().getTransaction();
        Transaction open = transaction.findTransaction();
        return !request.isReplay()
                && !transaction.holdsRowLocks()
                && (open == null || !open.hasWrites())
                && !session.getUserLocks().hasLocks()
                && !session.getTableLocks().hasLocks()
                && !session.getTableLocks().hasGlobalReadLock();
    }
}
