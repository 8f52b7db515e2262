package io.blipdb.bench.contention;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Queries;
import io.blipdb.bench.client.Target;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sells one event from all nodes in a closed loop, until the stock or the time ends, and verifies the sales. */
public final class HotSale {
    /** The isolation level of the buyers' sessions. */
    public enum Isolation {
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    private static final int ROWS_PER_INSERT = 2000;
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);

    private final Target target;
    private final SalePattern pattern;
    private final int stock;
    private final @Nullable Isolation isolation;
    private final AtomicLong nextBuyerId = new AtomicLong();
    private volatile boolean timedOut;

    /** A null {@code isolation} keeps the server's default. */
    public HotSale(Target target, SalePattern pattern, int stock, @Nullable Isolation isolation) {
        checkArgument(stock > 0, "stock must be positive, but is %s", stock);
        this.target = target;
        this.pattern = pattern;
        this.stock = stock;
        this.isolation = isolation;
    }

    /** Replaces the tables whose names start with {@code hot_}. */
    public void loadData() throws SQLException, IOException {
        target.createDatabase();
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            Queries.createSchema(statement, HotSale.class);
            if (pattern.usesProcedures()) {
                Queries.createProcedures(statement, HotSale.class);
            }
            statement.execute("INSERT INTO hot_events VALUES (1, " + stock + ", " + stock + ")");
            statement.execute("INSERT INTO hot_probes VALUES (1, 0)");
            for (int first = 1; pattern.hasSeatRows() && first <= stock; first += ROWS_PER_INSERT) {
                statement.execute(IntStream.rangeClosed(first, Math.min(stock, first + ROWS_PER_INSERT - 1))
                        .mapToObj(seat -> "(" + seat + ", 1)")
                        .collect(Collectors.joining(",", "INSERT INTO hot_seats (id, event_id) VALUES ", "")));
            }
        }
    }

    /** All buyers are connected before the sale opens, and start at once. */
    public HotSaleResult runSale(int connectionsPerNode, Duration warmup, Duration duration)
            throws SQLException, InterruptedException {
        int nodeCount = target.endpoints().size();
        int buyerCount = connectionsPerNode * nodeCount;
        var ledger = new SaleLedger(pattern, stock, buyerCount);
        var connections = new Connection[buyerCount + 1];
        var loginPermits = new Semaphore(Target.MAX_PENDING_LOGINS_PER_NODE);
        HotSaleResult.Timing timing;
        try {
            ParallelTasks.runAll(connections.length, index -> {
                loginPermits.acquireUninterruptibly();
                try {
                    connections[index] = target.openConnection(index % nodeCount);
                    setIsolation(connections[index]);
                } finally {
                    loginPermits.release();
                }
            });
            boolean isSerializable = connections[0].getTransactionIsolation() == Connection.TRANSACTION_SERIALIZABLE;
            var activeBuyers = new CountDownLatch(buyerCount);
            var meter = new SaleMeter(nodeCount, warmup, duration);
            ParallelTasks.runAll(connections.length, index -> {
                try (Statement statement = connections[index].createStatement()) {
                    if (index < buyerCount) {
                        serveBuyers(statement, index % nodeCount, isSerializable, ledger, meter);
                    } else {
                        runProbes(statement, activeBuyers, meter);
                    }
                } finally {
                    // The other buyers would wait for the locks of one that has failed.
                    activeBuyers.countDown();
                    connections[index].close();
                }
            });
            timing = meter.summarizeTiming();
        } finally {
            for (Connection connection : connections) {
                if (connection != null) {
                    connection.close();
                }
            }
        }
        verifySales(ledger);
        return new HotSaleResult(timing, ledger.getSoldCount(), !timedOut, ledger.getViolations());
    }

    private void setIsolation(Connection connection) throws SQLException {
        if (isolation != null) {
            connection.setTransactionIsolation(
                    switch (isolation) {
                        case READ_COMMITTED -> Connection.TRANSACTION_READ_COMMITTED;
                        case REPEATABLE_READ -> Connection.TRANSACTION_REPEATABLE_READ;
                        case SERIALIZABLE -> Connection.TRANSACTION_SERIALIZABLE;
                    });
        }
    }

    private void serveBuyers(
            Statement statement, int nodeIndex, boolean isSerializable, SaleLedger ledger, SaleMeter meter)
            throws SQLException {
        long buyerId = nextBuyerId.getAndIncrement();
        long arrivalNanos = System.nanoTime();
        while (!meter.hasEnded()) {
            try {
                var buyer = new Buyer(statement, ledger, buyerId, isSerializable);
                if (pattern.attemptSale(buyer) == SalePattern.Outcome.SOLD_OUT) {
                    return;
                }
                meter.recordBuyer(nodeIndex, arrivalNanos);
                buyerId = nextBuyerId.getAndIncrement();
                arrivalNanos = System.nanoTime();
            } catch (SQLTransactionRollbackException conflict) {
                meter.recordAbort();
                statement.execute("ROLLBACK");
            }
        }
        timedOut = true;
    }

    private static void runProbes(Statement statement, CountDownLatch activeBuyers, SaleMeter meter)
            throws SQLException {
        for (long version = 1; !Uninterruptibles.awaitUninterruptibly(activeBuyers, PROBE_INTERVAL); version++) {
            long arrivalNanos = System.nanoTime();
            statement.execute("UPDATE hot_probes SET version = " + version + " WHERE id = 1");
            meter.recordProbe(arrivalNanos);
        }
    }

    private void verifySales(SaleLedger ledger) throws SQLException {
        ledger.verifyAnswers(!timedOut);
        for (int nodeIndex = 0; nodeIndex < target.endpoints().size(); nodeIndex++) {
            try (Connection connection = target.openConnection(nodeIndex);
                    Statement statement = connection.createStatement()) {
                ledger.verifyRows(statement);
            }
        }
    }
}
