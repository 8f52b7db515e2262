package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.blipdb.replication.LeaseClock;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node stays primary throughout, as it does in a pause of its process. */
@Timeout(60)
class ViewLeaseTest {
    private final BlockingQueue<CompletableFuture<Void>> barriers = new LinkedBlockingQueue<>();
    private volatile Duration monotonicOffset = Duration.ZERO;
    private volatile Duration wallOffset = Duration.ZERO;

    @Test
    void leaseStartsWithACompletedBarrier() throws InterruptedException {
        try (ViewLease lease = startLease(Duration.ofHours(1))) {
            CompletableFuture<Void> barrier = barriers.take();
            assertThat(lease.isValid()).isFalse();

            barrier.complete(null);

            while (!lease.isValid()) {
                Thread.sleep(1);
            }
        }
    }

    @Test
    void barrierThatCompletesAfterTheEvictionTimeoutGivesNoLease() throws InterruptedException {
        Duration evictionTimeout = Duration.ofMillis(200);
        try (ViewLease lease = startLease(evictionTimeout)) {
            CompletableFuture<Void> barrier = barriers.take();
            Thread.sleep(evictionTimeout);

            barrier.complete(null);
            assertThat(barriers.take()).as("the next renewal").isNotDone();

            assertThat(lease.isValid()).isFalse();
        }
    }

    @Test
    void leaseCoversStatementsForHalfOfTheEvictionTimeout() throws InterruptedException {
        try (ViewLease lease = startLease(Duration.ofHours(1))) {
            CompletableFuture<Void> barrier = barriers.take();
            assertThat(lease.coversStatement()).isFalse();

            barrier.complete(null);
            monotonicOffset = Duration.ofMinutes(29);

            while (!lease.coversStatement()) {
                Thread.sleep(1);
            }
            monotonicOffset = Duration.ofMinutes(30);
            assertThat(lease.coversStatement()).isFalse();
        }
    }

    @Test
    void leaseEndsInAPauseThatTheMonotonicClockMisses() throws InterruptedException {
        try (ViewLease lease = startLease(Duration.ofHours(1))) {
            barriers.take().complete(null);
            while (!lease.isValid()) {
                Thread.sleep(1);
            }

            wallOffset = Duration.ofHours(1);

            assertThat(lease.coversStatement()).isFalse();
            assertThat(lease.isValid()).isFalse();
        }
    }

    private ViewLease startLease(Duration evictionTimeout) {
        StatementControl control = Reflection.newProxy(StatementControl.class, (_, method, _) -> {
            if (!method.getName().equals("beginStatement")) {
                return null;
            }
            var barrier = new CompletableFuture<Void>();
            barriers.add(barrier);
            return barrier;
        });
        Transaction transaction = Reflection.newProxy(
                Transaction.class, (_, method, _) -> method.getName().equals("getStatementControl") ? control : null);
        TransactionManager manager =
                Reflection.newProxy(TransactionManager.class, (_, method, _) -> switch (method.getName()) {
                    case "isPrimary" -> true;
                    case "getEvictionTimeout" -> evictionTimeout;
                    case "begin" -> transaction;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        var monotonicClock = new Ticker() {
            @Override
            public long read() {
                return System.nanoTime() + monotonicOffset.toNanos();
            }
        };
        var clock = new LeaseClock(monotonicClock, () -> Instant.now().plus(wallOffset));
        var lease = new ViewLease(manager, new LocalCatalog(manager, null, null), clock);
        lease.startRenewals();
        return lease;
    }
}
