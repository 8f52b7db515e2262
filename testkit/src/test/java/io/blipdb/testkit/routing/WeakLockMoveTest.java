package io.blipdb.testkit.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.testkit.simulation.cluster.ClusterProfile;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.Trace;
import io.blipdb.testkit.simulation.fault.NetworkFaults;
import io.blipdb.testkit.simulation.fault.ProcessFaults;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A routed transaction whose node fails before or after the grant of its weak locks. All times are virtual. */
@Timeout(300)
class WeakLockMoveTest {
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final int LOCK_NOT_AVAILABLE = 3572;
    private static final int ROW_IS_REFERENCED = 1451;
    private static final Duration EVICTION_TIME = Duration.ofSeconds(15);
    private static final String INSERT = "INSERT INTO booking (event_id) VALUES (1)";
    private static final String DELETE_PARENT = "DELETE FROM event WHERE id = 1";
    private static final String LOCK_BOOKINGS = "SELECT event_id FROM booking WHERE event_id = 1 FOR UPDATE NOWAIT";

    enum Fault {
        BLIP,
        CUT_FROM_ROUTER,
        RESTART,
        EVICTION
    }

    private final Scheduler scheduler = new Scheduler(1);

    @AutoClose
    private final RoutedCluster cluster =
            new RoutedCluster(scheduler, ClusterProfile.createDefault(3), new Trace(scheduler, null));

    private final ScriptedRouter router = new ScriptedRouter("router", cluster);
    private final SimulatedClient writer = router.openClient();

    @BeforeEach
    void createSchema() {
        router.executeRequest(writer, """
                CREATE DATABASE shop; USE shop;
                CREATE TABLE event (id INT PRIMARY KEY);
                CREATE TABLE booking (id BIGINT AUTO_INCREMENT PRIMARY KEY, event_id INT,
                  FOREIGN KEY (event_id) REFERENCES event (id)) AUTO_INCREMENT 1000;
                INSERT INTO event VALUES (1), (2)""");
        // The node reserves ever larger ranges of ids, and needs a commit for each.
        router.executeRequest(writer, "INSERT INTO booking (event_id) VALUES (2);".repeat(10));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            BLIP,            false, ''
            BLIP,            true,  ''
            BLIP,            false, FOR UPDATE
            CUT_FROM_ROUTER, false, ''
            CUT_FROM_ROUTER, true,  ''
            CUT_FROM_ROUTER, true,  FOR UPDATE
            RESTART,         false, ''
            RESTART,         true,  ''
            RESTART,         false, FOR UPDATE
            EVICTION,        false, ''
            EVICTION,        true,  ''
            EVICTION,        false, FOR UPDATE
            """)
    void movedWriterExcludesUntilItsCommit(Fault fault, boolean isGranted, String lockingClause) {
        SimulatedNode node = router.findNode(writer);
        router.executeRequest(writer, "BEGIN; SELECT id FROM event WHERE id = 2 " + lockingClause);
        Runnable repairLinks = isGranted ? () -> {} : new NetworkFaults(cluster.getNodes()).isolateNode(node);
        router.executeRequest(writer, INSERT);
        cluster.runFor(Duration.ofMillis(isGranted ? 20 : 0));
        Runnable repair = startFault(fault, node);

        router.executeRequest(writer, "SELECT id FROM event WHERE id = 2 FOR UPDATE");
        assertThat(router.getFailoverMoveCount()).isPositive();
        cluster.runFor(fault == Fault.EVICTION ? EVICTION_TIME : ScriptedRouter.BLIP_DURATION);
        SimulatedClient other = router.openClient();
        router.executeRequest(other, "USE shop; SET innodb_lock_wait_timeout = 1");
        assertThat(router.tryRequest(other, "BEGIN; SELECT id FROM event WHERE id = 1 FOR UPDATE NOWAIT")
                        .errorNumber())
                .isEqualTo(LOCK_NOT_AVAILABLE);
        router.executeRequest(other, "ROLLBACK");
        assertThat(router.tryRequest(other, DELETE_PARENT).errorNumber()).isEqualTo(LOCK_WAIT_TIMEOUT);

        router.executeRequest(writer, "COMMIT");
        // The first node may now send its request, which must leave no lock behind.
        repairLinks.run();
        repair.run();
        cluster.waitUntil(cluster.getNodes()::areAllPrimary, () -> "all nodes are primary");
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(router.executeRequest(other, LOCK_BOOKINGS)).containsExactly("1");
        router.executeRequest(other, "DELETE FROM booking; " + DELETE_PARENT);
    }

    /** The first node hears that the session has left, before the next one takes the locks over. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lockThatWasGrantedAfterItsResponseSurvivesTheMove(boolean hasWaiter) {
        SimulatedNode node = router.findNode(writer);
        SimulatedClient other = new ScriptedRouter("other", cluster).openClient();
        router.executeRequest(other, "USE shop");
        router.executeRequest(writer, "BEGIN; SELECT id FROM event WHERE id = 2");
        router.executeRequest(writer, INSERT);
        cluster.runFor(Duration.ofMillis(20));
        if (!hasWaiter) {
            ProcessFaults.stallDevice(cluster.getRoute(node.getId()).responses());
            cluster.runFor(ScriptedRouter.BLIP_DURATION);
        }

        var deletion = ScriptedRouter.sendCommand(other, SimulatedClient.COM_QUERY, DELETE_PARENT);
        cluster.runFor(Duration.ofMillis(20));
        if (hasWaiter) {
            router.resetChannels();
        }
        cluster.runFor(ScriptedRouter.BLIP_DURATION);

        assertThat(router.getFailoverMoveCount()).isPositive();
        assertThat(deletion).isNotDone();
        router.executeRequest(writer, "COMMIT");
        assertThat(router.awaitResponse(deletion).errorNumber()).isEqualTo(ROW_IS_REFERENCED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void rollbackAfterTheMoveLeavesNoLock(int delayMillis) {
        SimulatedNode node = router.findNode(writer);
        router.executeRequest(writer, "BEGIN; SELECT id FROM event WHERE id = 2");
        router.executeRequest(writer, INSERT);
        cluster.runFor(Duration.ofMillis(delayMillis));
        ProcessFaults.stallDevice(cluster.getRoute(node.getId()).responses());

        router.executeRequest(writer, "ROLLBACK");

        assertThat(router.getFailoverMoveCount()).isPositive();
        router.executeRequest(writer, "SET innodb_lock_wait_timeout = 1; " + DELETE_PARENT);
    }

    private Runnable startFault(Fault fault, SimulatedNode node) {
        return switch (fault) {
            case BLIP, EVICTION -> ProcessFaults.pauseNode(node);
            case CUT_FROM_ROUTER ->
                ProcessFaults.stallDevice(cluster.getRoute(node.getId()).requests());
            case RESTART -> {
                node.kill();
                yield () -> cluster.getNodes().startNode(node);
            }
        };
    }
}
