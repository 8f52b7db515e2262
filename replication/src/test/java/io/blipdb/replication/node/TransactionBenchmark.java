package io.blipdb.replication.node;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.ThreadMXBean;
import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.DeltaEvaluator;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.LockWaitPolicy;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the CPU time and allocation of one event loop in the calls that the on-sale makes to {@link Transaction},
 * without SQL or a network. The sessions advance in lockstep, one statement at a time.
 */
public final class TransactionBenchmark {
    private static final int SESSION_COUNT = 1000;
    private static final int ROUND_COUNT = 100;
    private static final int SAMPLE_COUNT = 5;
    private static final int SEATS = 100;
    private static final int BOOKINGS = 101;
    private static final int LEDGER = 102;
    private static final int LEDGER_BY_BOOKING = 103;
    private static final byte[] SEAT_ROW = new byte[32];
    private static final byte[] LARGE_ROW = new byte[350];

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Executor eventLoop = tasks::add;
    private final TransactionManager manager;

    private TransactionBenchmark(TransactionManager manager) {
        this.manager = manager;
    }

    public static void main(String[] arguments) throws InterruptedException {
        try (StandaloneReplica replica = StandaloneReplica.open(DeltaEvaluator.REJECT_ALL)) {
            var benchmark = new TransactionBenchmark(replica.getTransactionManager());
            benchmark.loadRows();
            for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                System.out.printf(
                        "write %s, get %s, scan %s%n",
                        measureRounds(benchmark::executeWrites),
                        measureRounds(() -> benchmark.executeQueries(TransactionBenchmark::getBooking)),
                        measureRounds(() -> benchmark.executeQueries(TransactionBenchmark::scanSeats)));
            }
        }
    }

    private interface Round {
        void run() throws InterruptedException;
    }

    private static String measureRounds(Round round) throws InterruptedException {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startNanos = threads.getCurrentThreadCpuTime();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < ROUND_COUNT; index++) {
            round.run();
        }
        return "%d ns %d B"
                .formatted(
                        (threads.getCurrentThreadCpuTime() - startNanos) / (ROUND_COUNT * SESSION_COUNT),
                        (threads.getCurrentThreadAllocatedBytes() - startBytes) / (ROUND_COUNT * SESSION_COUNT));
    }

    private void loadRows() {
        var _ = manager.executeBlocking(transaction -> {
            for (int session = 0; session < SESSION_COUNT; session++) {
                transaction.put(createKey(SEATS, 2 * session), SEAT_ROW, ColumnMask.ALL);
                transaction.put(createKey(SEATS, 2 * session + 1), SEAT_ROW, ColumnMask.ALL);
                transaction.put(createKey(BOOKINGS, session), LARGE_ROW, ColumnMask.ALL);
            }
            return true;
        });
    }

    /** Locks two seats, and then writes them, a booking, and a ledger row with an index entry. */
    private void executeWrites() throws InterruptedException {
        List<Transaction> transactions = beginTransactions();
        for (Transaction transaction : transactions) {
            transaction.getStatementControl().setUpdateLocksAllowed(true);
            checkState(transaction.getStatementControl().tryBeginLockingStatement());
        }
        executeStatements(transactions, (transaction, session) -> lockSeats(transaction, session, false));
        executeWrite(transactions, (transaction, session) -> lockSeats(transaction, session, true));
        executeWrite(transactions, (transaction, session) -> {
            transaction.requireUnchanged(createKey(0, BOOKINGS));
            byte[] key = createKey(BOOKINGS, session);
            checkState(transaction.get(key, ColumnMask.ALL, LockMode.EXCLUSIVE) != null);
            transaction.put(key, LARGE_ROW, ColumnMask.ofSlot(1));
        });
        executeWrite(transactions, (transaction, session) -> {
            transaction.requireUnchanged(createKey(0, LEDGER));
            transaction.put(createKey(LEDGER, session), LARGE_ROW, ColumnMask.ALL);
            transaction.writeIndexEntry(createKey(LEDGER_BY_BOOKING, session), SEAT_ROW);
        });
        awaitAll(session -> transactions.get(session).commit());
    }

    private void executeQueries(ObjIntConsumer<Transaction> query) throws InterruptedException {
        List<Transaction> transactions = beginTransactions();
        transactions.forEach(transaction -> transaction.getStatementControl().declareSingleQuery());
        awaitAll(session -> transactions.get(session).getStatementControl().beginStatement());
        executeStatements(transactions, query);
        awaitAll(session -> transactions.get(session).commit());
    }

    private static void getBooking(Transaction transaction, int session) {
        checkState(transaction.get(createKey(BOOKINGS, session), ColumnMask.ALL, LockMode.PLAIN) != null);
    }

    private static void scanSeats(Transaction transaction, int session) {
        try (Cursor cursor = openSeats(transaction, session, LockMode.PLAIN)) {
            int rowCount = 0;
            while (cursor.next()) {
                rowCount++;
            }
            checkState(rowCount == 2);
        }
    }

    private static void lockSeats(Transaction transaction, int session, boolean writesSeats) {
        transaction.requireUnchanged(createKey(0, SEATS));
        List<byte[]> keys = new ArrayList<>(2);
        try (Cursor cursor = openSeats(transaction, session, LockMode.EXCLUSIVE)) {
            while (cursor.next()) {
                checkState(transaction.lockRow(cursor.getKey(), LockMode.EXCLUSIVE, LockWaitPolicy.WAIT));
                keys.add(cursor.getKey());
            }
        }
        for (int index = 0; writesSeats && index < keys.size(); index++) {
            transaction.put(keys.get(index), SEAT_ROW, ColumnMask.ofSlot(1));
        }
    }

    private static Cursor openSeats(Transaction transaction, int session, LockMode mode) {
        return transaction.scan(
                createKey(SEATS, 2 * session), createKey(SEATS, 2 * session + 2), false, ColumnMask.ALL, mode);
    }

    private List<Transaction> beginTransactions() {
        return IntStream.range(0, SESSION_COUNT)
                .mapToObj(_ -> manager.begin(IsolationLevel.SERIALIZABLE, eventLoop))
                .toList();
    }

    private void executeWrite(List<Transaction> transactions, ObjIntConsumer<Transaction> statement)
            throws InterruptedException {
        executeStatements(transactions, (transaction, session) -> {
            checkState(transaction.getStatementControl().beginStatement().isDone());
            transaction.getStatementControl().updateLockPolicy(policy -> policy.withKind(StatementKind.WRITE));
            statement.accept(transaction, session);
        });
    }

    private void executeStatements(List<Transaction> transactions, ObjIntConsumer<Transaction> statement)
            throws InterruptedException {
        awaitAll(session -> {
            Transaction transaction = transactions.get(session);
            var _ = transaction.createSavepoint();
            statement.accept(transaction, session);
            return transaction.getStatementControl().acquireLocksAndValidate();
        });
    }

    private void awaitAll(IntFunction<CompletableFuture<?>> step) throws InterruptedException {
        for (CompletableFuture<?> future :
                IntStream.range(0, SESSION_COUNT).mapToObj(step).toList()) {
            while (!future.isDone()) {
                tasks.take().run();
            }
            future.join();
        }
    }

    private static byte[] createKey(int keyspaceId, int id) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(keyspaceId)
                .putInt(id)
                .array();
    }
}
