package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.LoginFailures;
import io.blipdb.sql.account.PasswordPolicy;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.error.SqlException;
import java.net.InetAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Counts the failed logins of accounts with FAILED_LOGIN_ATTEMPTS in the replicated store, so that all nodes share one count.
 * The logins of an account take turns in batches, so a right password cannot overtake the failures before it. A blocked
 * account, and a success after a success, write nothing. Thread-safe.
 */
final class LoginFailureCounter {
    enum Verdict {
        VALID,
        INVALID,
        UNDECIDED
    }

    private record Attempt(Account account, Verdict verdict, InetAddress address, CompletableFuture<Boolean> result) {}

    private final TransactionManager manager;
    private final Executor workers;

    /** Has an entry while a worker processes the account's attempts. */
    private final Map<AccountName, List<Attempt>> queuesByAccount = new HashMap<>();

    /** The accounts whose latest write failed. A success then has to write too, or guesses would be free. */
    private final Set<AccountName> unwrittenAccounts = ConcurrentHashMap.newKeySet();

    LoginFailureCounter(TransactionManager manager, Executor workers) {
        this.manager = manager;
        this.workers = workers;
    }

    /** Returns a future that fails, on any thread, if the account is blocked or the login cannot be counted. */
    synchronized CompletableFuture<?> addLogin(Account account, Verdict verdict, InetAddress address) {
        var attempt = new Attempt(account, verdict, address, new CompletableFuture<>());
        if (!queuesByAccount.containsKey(account.name())) {
            workers.execute(() -> processQueue(account.name()));
        }
        queuesByAccount.computeIfAbsent(account.name(), _ -> new ArrayList<>()).add(attempt);
        return attempt.result();
    }

    /** Blocks for its commit. */
    void clearFailures(List<AccountName> names) {
        BlockingTransactions.executeTransaction(manager, IsolationLevel.READ_COMMITTED, transaction -> {
            names.forEach(name -> transaction.delete(CatalogKeys.encodeLoginFailureKey(name)));
            return true;
        });
    }

    private synchronized List<Attempt> takeBatch(AccountName name) {
        List<Attempt> batch = requireNonNull(queuesByAccount.remove(name));
        if (!batch.isEmpty()) {
            queuesByAccount.put(name, new ArrayList<>());
        }
        return batch;
    }

    private void processQueue(AccountName name) {
        for (List<Attempt> batch = takeBatch(name); !batch.isEmpty(); batch = takeBatch(name)) {
            processBatch(name, batch);
        }
    }

    private void processBatch(AccountName name, List<Attempt> batch) {
        try {
            List<Optional<SqlException>> errors = BlockingTransactions.executeTransaction(
                    manager, IsolationLevel.SERIALIZABLE, transaction -> applyBatch(name, batch, transaction));
            unwrittenAccounts.remove(name);
            for (int index = 0; index < batch.size(); index++) {
                CompletableFuture<Boolean> result = batch.get(index).result();
                errors.get(index).ifPresentOrElse(result::completeExceptionally, () -> result.complete(true));
            }
        } catch (RuntimeException failure) {
            RuntimeException error = Failures.hasReason(failure, TransactionException.Reason.OUTCOME_UNKNOWN)
                    ? Failures.createNotPrimaryError()
                    : failure;
            batch.forEach(attempt -> attempt.result().completeExceptionally(error));
        }
    }

    private List<Optional<SqlException>> applyBatch(AccountName name, List<Attempt> batch, Transaction transaction) {
        byte[] key = CatalogKeys.encodeLoginFailureKey(name);
        byte[] stored = transaction.get(key, ColumnMask.ALL, LockMode.PLAIN);
        LoginFailures failures =
                stored == null ? LoginFailures.NONE : CatalogCodec.decodeRecord(stored, LoginFailures.class);
        boolean needsWrite = unwrittenAccounts.contains(name);
        Instant now = Instant.now();
        List<Optional<SqlException>> errors = new ArrayList<>();
        for (Attempt attempt : batch) {
            PasswordPolicy policy = attempt.account().getPasswordPolicy();
            if (attempt.verdict() != Verdict.UNDECIDED) {
                LoginFailures next = failures.addLogin(attempt.verdict() == Verdict.VALID, policy, now);
                // Even if a success undoes the change, the write orders this batch among those of other nodes.
                needsWrite |= !next.equals(failures);
                failures = next;
            }
            errors.add(Optional.ofNullable(failures.findBlockError(
                    policy, now, name.user(), attempt.address().getHostAddress())));
        }
        if (needsWrite) {
            unwrittenAccounts.add(name);
            transaction.put(key, CatalogCodec.encodeRecord(failures), ColumnMask.ALL);
        }
        return errors;
    }
}
