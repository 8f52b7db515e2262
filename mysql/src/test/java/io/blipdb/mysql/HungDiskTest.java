package io.blipdb.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests whose worker is blocked in the store when the node leaves the primary component. */
class HungDiskTest extends RawClientFixture {
    private static final int COM_STMT_PREPARE = 0x16;
    private static final byte COM_SET_OPTION = 0x1B;

    /** SLEEP moves the statement to a worker. */
    private static final String WORKER_INSERT = "INSERT INTO test.seat VALUES (SLEEP(0.001))";

    private final CountDownLatch workerBlocked = new CountDownLatch(1);
    private final CountDownLatch diskResumed = new CountDownLatch(1);
    private volatile boolean isDiskHung;
    private volatile boolean isPrimary = true;

    @BeforeEach
    void startInterceptedServer() throws Exception {
        startServer(manager -> interceptCalls(TransactionManager.class, manager));
        root.execute("CREATE TABLE seat (id INT PRIMARY KEY)");
        client.logIn();
    }

    @AfterEach
    void resumeDisk() {
        isPrimary = true;
        diskResumed.countDown();
    }

    @Test
    void blockedInsertGetsError1047AndDoesNotCommitWhenTheDiskResumes() throws Exception {
        sendBlockingCommand(COM_QUERY, WORKER_INSERT);
        assertThat(client.readErrorNumber()).isEqualTo(1047);
        assertThat(client.readToEnd()).isEmpty();

        resumeDisk();
        while (!root.queryRow("SELECT COUNT(*) FROM information_schema.processlist")
                .equals(List.of(1L))) {
            Thread.sleep(10);
        }
        assertThat(root.queryRow("SELECT COUNT(*) FROM seat")).containsExactly(0L);
    }

    @Test
    void blockedPrepareGetsError1047() throws Exception {
        sendBlockingCommand(
                COM_STMT_PREPARE, "SELECT * FROM test.seat a JOIN test.seat b ON a.id < b.id WHERE a.id > ?");
        assertThat(client.readErrorNumber()).isEqualTo(1047);
    }

    @Test
    void refusedRequestIsMeasuredWithItsWait() throws Exception {
        var _ = server.pollRequests();
        sendBlockingCommand(COM_QUERY, WORKER_INSERT);
        long blockedNanos = System.nanoTime();
        assertThat(client.readErrorNumber()).isEqualTo(1047);
        long waitMicros = (System.nanoTime() - blockedNanos) / 1000;

        RequestStatistics requests = server.pollRequests();
        assertThat(requests.refusedCount()).isOne();
        assertThat(requests.unansweredCount()).isZero();
        assertThat(requests.latencyMicros().getMaxValue()).isGreaterThan(waitMicros / 2);
    }

    @Test
    void blockedSchemaChangeIsDisconnectedWithoutAnErrorBecauseItMayStillCommit() throws Exception {
        sendBlockingCommand(COM_QUERY, "CREATE TABLE test.booking (id INT PRIMARY KEY)");
        assertThat(client.readToEnd()).isEmpty();
    }

    @Test
    void errorIsNotSentInPlaceOfTheResultOfAnEarlierStatement() throws Exception {
        client.sendPayload(new byte[] {COM_SET_OPTION, 0, 0});
        client.readPayload();
        sendBlockingCommand(COM_QUERY, "COMMIT; " + WORKER_INSERT);
        assertThat(client.readToEnd()).isEmpty();
    }

    private void sendBlockingCommand(int command, String sql) throws Exception {
        isDiskHung = true;
        client.sendPayload(RawClient.encodeCommand(command, sql));
        workerBlocked.await();
        isPrimary = false;
    }

    /** Blocks every call of an SQL worker into {@code target} and its transactions while the disk is hung. */
    private <T> T interceptCalls(Class<T> type, T target) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (method.getName().equals("isPrimary")) {
                return isPrimary;
            }
            if (isDiskHung && Thread.currentThread().getName().startsWith("sql-worker")) {
                workerBlocked.countDown();
                Uninterruptibles.awaitUninterruptibly(diskResumed);
            }
            try {
                Object result = method.invoke(target, arguments);
                if (result instanceof StatementControl control) {
                    return interceptCalls(StatementControl.class, control);
                }
                return result instanceof Transaction transaction
                        ? interceptCalls(Transaction.class, transaction)
                        : result;
            } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
            }
        });
    }
}
