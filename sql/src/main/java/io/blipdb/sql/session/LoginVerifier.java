package io.blipdb.sql.session;

import io.blipdb.sql.account.AccountIdentity;
import io.blipdb.sql.account.DigestCache;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the logins of one session. A node that is cut off cannot know the current accounts, yet monitors must be able
 * to connect to it. Such a login is <i>unconfirmed</i>: the session can read the node's status, and anything else first
 * waits for a read barrier and has the login verified again. Under a {@link ViewLease} it can also list the node's
 * connections and cancel the statements of its user.
 */
final class LoginVerifier {
    private static final int BARRIER_TIMEOUT_MILLIS = 100;

    /** An unconfirmed session cannot move, so this outlasts an election. A router takes a login off a cut-off node itself. */
    private static final int ROUTED_BARRIER_TIMEOUT_MILLIS = 3000;

    private final Session session;
    private final SqlEngine engine;
    private final Client client;
    private volatile @Nullable Login unconfirmedLogin;

    /** Whether the node had applied every completed account statement when it verified {@code unconfirmedLogin}. */
    private volatile boolean hadViewLease;

    /** Completes when the session closes. */
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();

    LoginVerifier(Session session, SqlEngine engine, Client client) {
        this.session = session;
        this.engine = engine;
        this.client = client;
    }

    /** Returns a future that may complete on any thread. */
    CompletableFuture<Login.Result> verifyLogin(Login login) {
        CompletableFuture<Boolean> barrier =
                engine.getLocalCatalog().refresh(client.getEventLoop()).handle((_, failure) -> failure == null);
        int timeoutMillis = session.getMigration().isRouted() ? ROUTED_BARRIER_TIMEOUT_MILLIS : BARRIER_TIMEOUT_MILLIS;
        client.getEventLoop().schedule(() -> barrier.complete(false), timeoutMillis, TimeUnit.MILLISECONDS);
        return barrier.thenCompose(isCurrent -> {
            setUnconfirmedLogin(isCurrent ? null : login);
            hadViewLease = engine.getViewLease().isValid();
            return verifyLocally(login, isCurrent);
        });
    }

    boolean isConfirmed() {
        return unconfirmedLogin == null;
    }

    /** Returns whether the login may rest on a password that an account statement has already replaced. */
    boolean mayBeOutdated() {
        return !isConfirmed() && !hadViewLease;
    }

    /**
     * Returns a future that completes, on any thread, once the local catalog is current and the login is confirmed. A login
     * that the current accounts refuse ends the session.
     */
    CompletableFuture<?> refreshCatalog() {
        CompletableFuture<?> barrier = engine.getLocalCatalog().refresh(client.getEventLoop());
        Login login = unconfirmedLogin;
        if (login == null) {
            return barrier;
        }
        AccountIdentity identity = session.getAccountIdentity();
        return barrier.thenCompose(_ -> verifyLocally(login, true))
                .thenAcceptAsync(
                        result -> {
                            if (!(result instanceof Login.Accepted accepted
                                    && accepted.account().equals(identity))) {
                                throw login.createCheck(client.getAddress().getAddress(), engine, false)
                                        .createAccessError();
                            }
                            confirmLogin(login, accepted);
                        },
                        client::runOnEventLoop)
                .whenComplete((_, failure) -> {
                    if (failure != null && Failures.unwrap(failure) instanceof SqlException error) {
                        session.getAudit().recordFailedLogin(login, error);
                        client.runOnEventLoop(() -> session.closeWithError(error));
                    }
                });
    }

    /** Withdraws the session's password attempts, so that a client cannot leave work behind by disconnecting. */
    void close() {
        closure.complete(true);
    }

    private CompletableFuture<Void> startTask(DigestCache.Task task) {
        CompletableFuture<Void> completion =
                engine.getDigests().startTask(task, client.getAddress().getAddress());
        closure.thenRun(() -> completion.cancel(false));
        // A cancellation must not be reported as an internal error.
        return completion.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                completion.isCancelled() ? new SqlException(ErrorCode.QUERY_INTERRUPTED) : failure));
    }

    private synchronized void setUnconfirmedLogin(@Nullable Login login) {
        unconfirmedLogin = login;
    }

    /** Has no effect if another login has followed {@code login}. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized void confirmLogin(Login login, Login.Accepted accepted) {
        if (unconfirmedLogin == login) {
            session.confirmRoles(accepted.defaultRoles());
            session.setPasswordExpired(accepted.isPasswordExpired());
            unconfirmedLogin = null;
        }
    }

    private CompletableFuture<Login.Result> verifyLocally(Login login, boolean isCurrent) {
        return new CatalogTask<>(
                        engine,
                        client.getEventLoop(),
                        (catalog, _) ->
                                login.verify(catalog, client.getAddress().getAddress(), engine))
                .start()
                .thenCompose(result -> switch (result) {
                    case Login.Pending pending ->
                        startTask(pending.task()).thenCompose(_ -> verifyLocally(login, isCurrent));
                    case Login.Counted counted when isCurrent -> countLogin(login, counted);
                    // A node without a quorum could not count a failure, so it gives no verdict.
                    case Login.Counted _ ->
                        engine.getLocalCatalog().refresh(client.getEventLoop()).thenCompose(_ -> {
                            setUnconfirmedLogin(null);
                            return verifyLocally(login, true);
                        });
                    case Login.Accepted _, Login.Step _ -> CompletableFuture.completedFuture(result);
                });
    }

    /** A disconnect does not withdraw the attempt, since the next login could tell from the cache whether it was right. */
    private CompletableFuture<Login.Result> countLogin(Login login, Login.Counted counted) {
        InetAddress address = client.getAddress().getAddress();
        return engine.getLoginFailures()
                .addLogin(counted.account(), counted.verdict(), address)
                .thenApply(_ -> counted.continuation().get())
                .thenCompose(result -> result instanceof Login.Pending pending
                        ? engine.getDigests()
                                .startTask(pending.task(), address)
                                .thenCompose(_ -> verifyLocally(login, true))
                        : CompletableFuture.completedFuture(result));
    }
}
