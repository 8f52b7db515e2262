package io.blipdb.sql.ddl;

import com.google.common.util.concurrent.MoreExecutors;
import io.blipdb.replication.TransactionException;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.account.CredentialVault;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.error.PeriodicTasks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Seals the stored credentials of earlier releases, and those that this node has recovered from another key. */
final class CredentialSealing implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialSealing.class);
    private static final long CHECK_INTERVAL_MILLIS = 500;

    /** Bounds the time for which an edit excludes other edits. */
    private static final int MAX_ACCOUNTS_PER_EDIT = 100;

    private final CatalogTransactions transactions;
    private final CredentialVault vault;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("credential-sealing").daemon().factory());
    private long checkedCatalogVersion = -1;
    private long checkedRecoveryCount;
    private long foreignAccountCount;

    CredentialSealing(CatalogTransactions transactions, CredentialVault vault) {
        this.transactions = transactions;
        this.vault = vault;
    }

    void start() {
        PeriodicTasks.scheduleTask(timer, this::checkAccounts, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(timer, Duration.ofSeconds(2));
    }

    private void checkAccounts() {
        long catalogVersion = transactions.manager().getLocalCatalogVersion();
        long recoveryCount = vault.getRecoveryCount();
        if (!transactions.manager().isPrimary()
                || (catalogVersion == checkedCatalogVersion && recoveryCount == checkedRecoveryCount)) {
            return;
        }
        try {
            Catalog catalog = transactions.cache().getLocalCatalog();
            reportForeignAccounts(catalog);
            if (!listUnsealedAccounts(catalog).isEmpty()) {
                transactions.executeEdit(editor -> {
                    listUnsealedAccounts(editor.getOriginalCatalog())
                            .forEach(account -> editor.putAccount(sealAccount(account)));
                    return true;
                });
            }
        } catch (TransactionException failure) {
            LOG.debug("The encryption of stored passwords is postponed: {}", failure.getMessage());
            return;
        } catch (RuntimeException failure) {
            LOG.warn(
                    "The encryption of stored passwords failed, and is repeated after the next schema change", failure);
        }
        checkedCatalogVersion = catalogVersion;
        checkedRecoveryCount = recoveryCount;
    }

    private void reportForeignAccounts(Catalog catalog) {
        long accountCount = vault.countForeignAccounts(catalog.getAccounts().getAll());
        if (accountCount > foreignAccountCount) {
            LOG.warn(
                    "The passwords of {} accounts are encrypted with another encryption.key, so each needs a full login."
                            + " Unless this cluster was restored without its key, that file differs between the members",
                    accountCount);
        }
        foreignAccountCount = accountCount;
    }

    private List<Account> listUnsealedAccounts(Catalog catalog) {
        return catalog.getAccounts().getAll().stream()
                .filter(account -> vault.needsSealing(account.credential())
                        || (account.retainedCredential() != null && vault.needsSealing(account.retainedCredential())))
                .limit(MAX_ACCOUNTS_PER_EDIT)
                .toList();
    }

    private Account sealAccount(Account account) {
        Credential retained = account.retainedCredential();
        return account.withCredentials(
                vault.sealCredential(account.credential()), retained == null ? null : vault.sealCredential(retained));
    }
}
