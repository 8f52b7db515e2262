package io.blipdb.bench.contention;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Queries;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.load.LatencySummary;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Sells one event from all nodes in a closed loop, until the stock or the time ends, and verifies the sales. */
public final class HotSale {
    private static final int ROWS_PER_INSERT = 2000;

    private final Target target;
    private final SalePattern pattern;
    private final int stock;
    private final AtomicLong nextBuyerId = new AtomicLong();
    private final LongAdder soldCount = new LongAdder();
    private final LongAdder abortCount = new LongAdder();
    private final AtomicLongArray buyerCountByNode;
    private final Recorder latencyMicros = new Recorder(3);
    private volatile boolean timedOut;

    public HotSale(Target target, SalePattern pattern, int stock) {
        checkArgument(stock > 0, "stock must be positive, but is %s", stock);
        this.target = target;
        this.pattern = pattern;
        this.stock = stock;
        this.buyerCountByNode = new AtomicLongArray(target.endpoints().size());
    }

    /** Replaces the tables {@code hot_events}, {@code hot_seats} and {@code hot_orders}. */
    public void loadData() throws SQLException, IOException {
        target.createDatabase();
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            Queries.createSchema(statement, HotSale.class);
            statement.execute("INSERT INTO hot_events VALUES (1, " + stock + ", " + stock + ")");
            for (int first = 1; pattern.hasSeatRows() && first <= stock; first += ROWS_PER_INSERT) {
                statement.execute(IntStream.rangeClosed(first, Math.min(stock, first + ROWS_PER_INSERT - 1))
                        .mapToObj(seat -> "(" + seat + ", 1)")
                        .collect(Collectors.joining(",", "INSERT INTO hot_seats (id, event_id) VALUES ", "")));
            }
        }
    }

    public HotSaleResult runSale(int connectionsPerNode, Duration warmup, Duration duration)
            throws SQLException, InterruptedException {
        int nodeCount = target.endpoints().size();
        long startNanos = System.nanoTime() + warmup.toNanos();
        ParallelTasks.runAll(
                connectionsPerNode * nodeCount,
                index -> serveBuyers(index % nodeCount, startNanos, startNanos + duration.toNanos()));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        Histogram latencies = latencyMicros.getIntervalHistogram();
        long buyerCount = Math.max(1, latencies.getTotalCount());
        long smallestNodeCount = IntStream.range(0, nodeCount)
                .mapToLong(buyerCountByNode::get)
                .min()
                .orElseThrow();
        return new HotSaleResult(
                LatencySummary.of(latencies, seconds),
                100.0 * abortCount.sum() / (abortCount.sum() + buyerCount),
                100.0 * smallestNodeCount / buyerCount,
                soldCount.sum(),
                !timedOut,
                verifySales());
    }

    private void serveBuyers(int nodeIndex, long startNanos, long endNanos) throws SQLException {
        try (Connection connection = target.openConnection(nodeIndex);
                Statement statement = connection.createStatement()) {
            long buyerId = nextBuyerId.getAndIncrement();
            long arrivalNanos = System.nanoTime();
            while (System.nanoTime() < endNanos) {
                try {
                    SalePattern.Outcome outcome = pattern.attemptSale(statement, buyerId, stock);
                    if (outcome == SalePattern.Outcome.SOLD_OUT) {
                        return;
                    }
                    soldCount.add(outcome == SalePattern.Outcome.SOLD ? 1 : 0);
                    long nowNanos = System.nanoTime();
                    if (nowNanos >= startNanos) {
                        latencyMicros.recordValue((nowNanos - arrivalNanos) / 1000);
                        buyerCountByNode.incrementAndGet(nodeIndex);
                    }
                    buyerId = nextBuyerId.getAndIncrement();
                    arrivalNanos = nowNanos;
                } catch (SQLTransactionRollbackException conflict) {
                    abortCount.add(System.nanoTime() >= startNanos ? 1 : 0);
                    statement.execute("ROLLBACK");
                }
            }
            timedOut = true;
        }
    }

    private boolean verifySales() throws SQLException {
        String countSales = pattern.hasSeatRows()
                ? "SELECT COUNT(*) FROM hot_seats WHERE status = 'sold'"
                : "SELECT COUNT(*) FROM hot_orders";
        long sold = soldCount.sum();
        long expectedRemaining = pattern == SalePattern.GENERAL_ADMISSION ? stock - sold : stock;
        boolean correct = timedOut ? sold <= stock : sold == stock;
        for (int nodeIndex = 0; nodeIndex < target.endpoints().size(); nodeIndex++) {
            try (Connection connection = target.openConnection(nodeIndex);
                    Statement statement = connection.createStatement()) {
                correct &= Queries.queryNumber(statement, countSales) == sold
                        && Queries.queryNumber(statement, "SELECT remaining FROM hot_events") == expectedRemaining;
            }
        }
        return correct;
    }
}
