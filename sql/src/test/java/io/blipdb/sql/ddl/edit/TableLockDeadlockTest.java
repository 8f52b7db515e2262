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
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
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

    @BeforeEach
    void createTable() {
        locker.execute("CREATE TABLE t (id INT PRIMARY KEY, price INT); INSERT INTO t VALUES (1, 1)");
    }

    @Test
    void globalReadLockYieldsToADropThatHasLockedTheCatalog() {
        CompletableFuture<TestResult> lock = dropTableDuringWait(() -> locker.submit("FLUSH TABLES WITH READ LOCK"));

        assertThat(TestConnection.getErrorNumber(lock)).isZero();
    }

    @Test
    void alterTableWithALockYieldsToADropThatHasLockedTheCatalog() {
        CompletableFuture<TestResult> alteration =
                dropTableDuringWait(() -> locker.submit("ALTER TABLE t ADD INDEX (price), LOCK = SHARED"));

        assertThat(TestConnection.getErrorNumber(alteration)).isEqualTo(1146);
    }

    /** Locks the catalog, and drops the table once the statement of {@code statementSupplier} waits for a lock. */
    private CompletableFuture<TestResult> dropTableDuringWait(
            Supplier<CompletableFuture<TestResult>> statementSupplier) {
        TransactionManager manager = database.getTransactionManager();
        CatalogCache cache = new CatalogCache(manager, Credential.NO_PASSWORD);
        try (Transaction drop = manager.begin(IsolationLevel.READ_COMMITTED, Runnable::run)) {
            drop.getStatementControl().updateLockPolicy(policy -> policy.withWaitTimeout(DROP_TIMEOUT));
            CatalogEditor editor = BlockingTransactions.executeStatement(
                    drop, _ -> new CatalogEditor(drop, cache.getCatalog(drop), manager));
            CompletableFuture<TestResult> statement = statementSupplier.get();
            waitForLockWaiter(statement);
            BlockingTransactions.executeStatement(drop, _ -> {
                new TableEdits(editor).dropTables(List.of(new QualifiedName("test", "t")), true);
                editor.writeChanges();
                return true;
            });
            BlockingTransactions.awaitCompletion(drop.commit());
            return statement;
        }
    }

    private void waitForLockWaiter(CompletableFuture<TestResult> statement) {
        while (observer.query("SELECT 1 FROM performance_schema.data_lock_waits")
                .isEmpty()) {
            assertThat(statement).isNotDone();
        }
    }
}
