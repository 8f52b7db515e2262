package io.blipdb.bench.onsale;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.bench.client.ParallelTasks;
import io.blipdb.bench.client.Queries;
import io.blipdb.bench.client.Target;
import io.blipdb.bench.load.LoadGenerator;
import io.blipdb.bench.load.LoadOptions;
import io.blipdb.bench.load.LoadResult;
import io.blipdb.bench.onsale.NodeComparison.Snapshot;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;

/** One run of the on-sale: load the data, generate traffic until stopped, then verify every node. */
public final class OnSale implements AutoCloseable {
    /** Bounds the memory for the clients' record of bookings and seats. */
    private static final long MAXIMUM_WRITE_COUNT = 200_000_000;

    private final Target target;
    private final LoadOptions options;
    private final RunState run;
    private final List<OnSaleWorkload> workloads = new ArrayList<>();
    private final LoadGenerator generator = new LoadGenerator();

    private OnSale(Target target, LoadOptions options, RunState run) {
        this.target = target;
        this.options = options;
        this.run = run;
        SplittableRandom random = new SplittableRandom(options.seed());
        CommittedBookings committedBookings = new CommittedBookings(options.threadCount());
        for (int index = 0; index < options.threadCount(); index++) {
            long firstBookingId = run.getFirstBookingId() + index * (RunState.BOOKING_ID_RANGE / options.threadCount());
            workloads.add(new OnSaleWorkload(run, committedBookings, firstBookingId, random.split()));
        }
    }

    /** Loads {@code historyBytes} of past bookings, and enough seats to sell for {@code maximumDuration}. */
    public static OnSale loadData(
            Target target, LoadOptions options, Duration maximumDuration, long historyBytes, PrintStream output)
            throws SQLException, IOException, InterruptedException {
        long writeCount = options.writeRate() * maximumDuration.toSeconds();
        checkArgument(
                writeCount <= MAXIMUM_WRITE_COUNT,
                "rate times duration is %s transactions, above the limit of %s",
                writeCount,
                MAXIMUM_WRITE_COUNT);
        return new OnSale(target, options, new DataLoader(target, output).loadRun(historyBytes, writeCount));
    }

    /**
     * Starts the traffic, whose rate rises linearly during {@code ramp}. {@link LoadGenerator#stop} on the returned
     * generator ends it.
     */
    public LoadGenerator startLoad(Duration ramp) throws SSLException {
        openConnections().startArrivals(ramp);
        return generator;
    }

    /** Connects the clients, whose traffic begins with {@link LoadGenerator#startArrivals}. */
    public LoadGenerator openConnections() throws SSLException {
        generator.openConnections(target, options, workloads);
        return generator;
    }

    /** Makes each write transaction one CALL. It must precede the load. */
    public void useProcedures() throws SQLException, IOException {
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            Queries.createProcedures(statement, OnSale.class);
        }
        workloads.forEach(OnSaleWorkload::useProcedures);
    }

    /** Verifies every node against the stopped load. All nodes must be serving. */
    public OnSaleResult verifyNodes(LoadResult load) throws SQLException, InterruptedException {
        return verifyNodes(load, target);
    }

    /** Like {@link #verifyNodes(LoadResult)}, for a load whose endpoints were routers in front of {@code nodes}. */
    public OnSaleResult verifyNodes(LoadResult load, Target nodes) throws SQLException, InterruptedException {
        NodeComparison.compareNodes(() -> verifySnapshots(nodes), run.findings());
        long bookingCount = workloads.stream()
                .mapToLong(workload -> workload.getBookings().size())
                .sum();
        long seatCount = (long) run.inventory().getEventCount() * SeatInventory.SEATS_PER_EVENT;
        return new OnSaleResult(
                load,
                bookingCount,
                seatCount,
                run.findings().getCounts(),
                run.findings().getExamples());
    }

    @Override
    public void close() {
        generator.close();
    }

    private List<Snapshot> verifySnapshots(Target nodes) throws SQLException, InterruptedException {
        Snapshot[] snapshots = new Snapshot[nodes.endpoints().size()];
        ParallelTasks.runAll(snapshots.length, nodeIndex -> snapshots[nodeIndex] = verifyNode(nodes, nodeIndex));
        return List.of(snapshots);
    }

    private Snapshot verifyNode(Target nodes, int nodeIndex) throws SQLException {
        try (Connection connection = nodes.openConnection(nodeIndex);
                Statement statement = connection.createStatement()) {
            // A commit whose client has given up can still arrive, and would appear in only the later reads.
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            statement.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT");
            NodeVerifier verifier =
                    new NodeVerifier(run, nodes.endpoints().get(nodeIndex).toString(), statement);
            for (OnSaleWorkload workload : workloads) {
                verifier.verifyBookings(workload.getBookings());
            }
            return new Snapshot(verifier.verifySeats(), verifier.getUnconfirmedBookingIds());
        }
    }
}
