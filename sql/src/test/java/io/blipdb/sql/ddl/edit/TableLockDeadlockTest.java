package io.blipdb.sql.ddl.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.BlockingTransactions;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.CatalogCache;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TableLockDeadlockTest {
    /** Below the default lock wait timeout of 50 s, which would end the deadlock. */
    private static final Duration DROP_TIMEOUT = Duration.ofSeconds(25);

    @AutoClose
    private final TestDatabase database = new TestDatabase();

    private final TestConnection locker = database.connect();
    private final TestConnection observer = database.connect();

    @Test
    void globalReadLockYieldsToADropThatHasLockedTheCatalog() {
        locker.execute("CREATE TABLE t (id INT PRIMARY KEY)");
        TransactionManager manager = database.getTransactionManager();
        CatalogCache cache = new CatalogCache(manager, Credential.NO_PASSWORD);
        CompletableFuture<TestResult> lock;

        try (Transaction drop = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run)) {
            drop.setLockWaitTimeout(DROP_TIMEOUT);
            CatalogEditor editor = BlockingTransactions.executeStatement(
                    drop, _ -> new CatalogEditor(drop, cache.getCatalog(drop), manager));
            lock = startWaitingLock();
            BlockingTransactions.executeStatement(drop, _ -> {
                new TableEdits(editor).dropTables(List.of(new QualifiedName("test", "t")), true);
                editor.writeChanges();
                return true;
            });
            BlockingTransactions.awaitCompletion(drop.commit());
        }

        assertThat(TestConnection.getErrorNumber(lock)).isZero();
    }

    private CompletableFuture<TestResult> startWaitingLock() {
        CompletableFuture<TestResult> lock = locker.submit("FLUSH TABLES WITH READ LOCK");
        while (observer.query("SELECT 1 FROM performance_schema.data_lock_waits")
                .isEmpty()) {
            assertThat(lock).isNotDone();
        }
        return lock;
    }
}
