package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.blipdb.sql.testing.TestConnection;
import io.blipdb.sql.testing.TestDatabase;
import io.blipdb.sql.testing.TestResult;
import io.blipdb.storage.DiskSpace;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.memory.MemoryStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One node whose disk is full for as long as a snapshot from before {@link #fillDisk} is open. */
@Timeout(120)
class SnapshotExpiryTest {
    private static final DiskSpace FULL_SPACE =
            new DiskSpace(1L << 30, 900L << 20, 60L << 20, 0, 0, 0, 0, true, true, DiskSpace.State.FULL);
    private static final String EXPIRY_MESSAGE = "snapshot was released";

    private final Set<StoreSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private final Set<StoreSnapshot> retainingSnapshots = ConcurrentHashMap.newKeySet();
    private final TestDatabase database = new TestDatabase(createStore());
    private final TestConnection reader = database.connect();
    private final TestConnection writer = database.connect();

    @BeforeEach
    void createTables() {
        writer.execute("CREATE TABLE seat (id INT PRIMARY KEY); CREATE TABLE poster (id INT PRIMARY KEY)");
        writer.execute("INSERT INTO seat VALUES (1), (2); INSERT INTO poster VALUES (1), (2)");
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void transactionWithUnchangedResultsIsReplayedAndCommits() {
        reader.execute("BEGIN; SELECT * FROM seat; INSERT INTO seat VALUES (3)");

        insertUntilExpiry();

        assertThat(reader.query("SELECT * FROM seat")).containsExactly("1", "2", "3");
        reader.execute("COMMIT");
        assertThat(writer.query("SELECT * FROM seat")).containsExactly("1", "2", "3");
    }

    @Test
    void transactionWithAChangedResultFailsAndIsRolledBack() {
        reader.execute("BEGIN; SELECT * FROM poster; INSERT INTO seat VALUES (3)");

        insertUntilExpiry();

        assertThatThrownBy(() -> reader.execute("SELECT * FROM seat")).hasMessageContaining(EXPIRY_MESSAGE);
        reader.execute("COMMIT");
        assertThat(writer.query("SELECT * FROM seat")).containsExactly("1", "2");
    }

    @Test
    void consistentSnapshotFailsInsteadOfMoving() {
        reader.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");

        insertUntilExpiry();

        assertThatThrownBy(() -> reader.execute("SELECT * FROM poster")).hasMessageContaining(EXPIRY_MESSAGE);
    }

    @Test
    void statementOnAWorkerFailsInsteadOfReturningEarly() {
        reader.execute("BEGIN; SELECT * FROM seat");
        CompletableFuture<TestResult> sleep = reader.submit("SELECT SLEEP(1000)");
        waitUntil(() -> reader.callSession(Session::isExecuting));

        insertUntilExpiry();

        assertThat(TestConnection.getErrorNumber(sleep)).isEqualTo(1213);
    }

    @Test
    void statementThatWaitsForARowLockReleasesItsSnapshotAndContinues() {
        TestConnection holder = database.connect();
        holder.execute("BEGIN; DELETE FROM seat WHERE id = 1");
        CompletableFuture<TestResult> deletion = reader.submit("DELETE FROM seat");
        database.awaitSessionState("waiting for row lock");

        insertUntilExpiry(holder);

        holder.execute("ROLLBACK");
        assertThat(TestConnection.getErrorNumber(deletion)).isZero();
        assertThat(writer.query("SELECT * FROM seat")).isEmpty();
    }

    @Test
    void snapshotStaysWhileNoWriteWaits() {
        reader.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
        fillDisk();

        for (int count = 0; count < 10; count++) {
            reader.runSession(Session::checkSnapshotExpiry);
        }

        assertThat(reader.query("SELECT * FROM poster")).containsExactly("1", "2");
    }

    /** Asserts that an insert waits, and succeeds once {@link #reader} and {@code others} have released their snapshots. */
    private void insertUntilExpiry(TestConnection... others) {
        fillDisk();
        CompletableFuture<TestResult> insert = writer.submit("INSERT INTO poster VALUES (3)");
        waitUntil(() -> {
            reader.runSession(Session::checkSnapshotExpiry);
            for (TestConnection other : others) {
                other.runSession(Session::checkSnapshotExpiry);
            }
            return insert.isDone();
        });
        assertThat(TestConnection.getErrorNumber(insert)).isZero();
        assertThat(retainingSnapshots).isEmpty();
    }

    private void fillDisk() {
        Set<StoreSnapshot> earlierSnapshots = Set.copyOf(openSnapshots);
        writer.execute("DELETE FROM poster WHERE id = 1");
        retainingSnapshots.addAll(earlierSnapshots);
        retainingSnapshots.retainAll(openSnapshots);
        waitUntil(() -> database.getTransactionManager().getClusterDiskHeadroomBytes() == 0);
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("the test has timed out").isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }

    private Store createStore() {
        var store = new MemoryStore();
        return Reflection.newProxy(Store.class, (_, method, arguments) -> switch (method.getName()) {
            case "getDiskSpace" -> retainingSnapshots.isEmpty() ? DiskSpace.UNLIMITED : FULL_SPACE;
            case "createSnapshot" -> new TrackedSnapshot(store.createSnapshot());
            default -> method.invoke(store, arguments);
        });
    }

    private final class TrackedSnapshot implements StoreSnapshot {
        private final StoreSnapshot delegate;

        TrackedSnapshot(StoreSnapshot delegate) {
            this.delegate = delegate;
            openSnapshots.add(this);
        }

        @Override
        public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
            return delegate.get(key, cacheOnly);
        }

        @Override
        public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
            return delegate.scan(from, to, reverse, cacheOnly);
        }

        @Override
        public boolean retainsReplacedData() {
            return retainingSnapshots.contains(this);
        }

        @Override
        public void close() {
            openSnapshots.remove(this);
            retainingSnapshots.remove(this);
            delegate.close();
        }
    }
}
