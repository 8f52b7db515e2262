package io.blipdb.testkit.simulation.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.group.Delivery;
import io.blipdb.group.format.Payloads;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.testkit.simulation.cluster.NodeProcess;
import io.blipdb.testkit.simulation.cluster.SimulatedCluster;
import io.blipdb.testkit.simulation.cluster.SimulatedNode;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.invariant.ConsistentSnapshots;
import io.blipdb.testkit.simulation.invariant.IdenticalVerdicts;
import io.blipdb.testkit.simulation.invariant.LockExclusion;
import io.blipdb.testkit.simulation.invariant.Serializability;
import io.blipdb.testkit.simulation.invariant.StoreContents;
import io.blipdb.testkit.simulation.invariant.TransactionRecord;
import io.blipdb.testkit.simulation.invariant.TruthfulOutcomes;
import io.blipdb.testkit.simulation.model.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Open-loop clients that send transactions to random nodes and record the history. */
public final class Workload {
    private static final int MAX_PADDING_BYTES = 3 * Payloads.MAX_FRAGMENT_DATA_BYTES;

    /**
     * The transaction mix.
     *
     * @param largeProbability the share of transactions whose writeset may span several fragments
     * @param slowProbability the share of transactions that pause before they commit
     */
    public record Profile(
            int transactionsPerSecond, List<Operation.Kind> kinds, double largeProbability, double slowProbability) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Serializability serializability = new Serializability();
    private final List<TransactionRecord> history = new ArrayList<>();
    private final List<NodeProcess> processByTransactionId = new ArrayList<>();
    private long highestOrderedSeqno;
    private boolean running;

    public Workload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getContext().scheduler();
        cluster.getContext().messageListeners().add(this::recordOrdered);
    }

    public List<TransactionRecord> getHistory() {
        return history;
    }

    public void start(Profile profile) {
        running = true;
        scheduleArrival(profile);
    }

    public void stop() {
        running = false;
    }

    @CanIgnoreReturnValue
    public TransactionRecord submitTransaction(SimulatedNode node, Operation operation) {
        NodeProcess process = node.getProcess();
        TransactionRecord record = new TransactionRecord(
                history.size(), node.getId(), operation.drawIsolationLevel(scheduler), scheduler.getNowNanos());
        history.add(record);
        processByTransactionId.add(process);
        List<Statement> statements = operation.drawStatements(scheduler);
        process.getClientThread()
                .execute(() ->
                        new ClientTransaction(cluster.getContext(), process, operation, statements, record, 0).start());
        return record;
    }

    /** Returns whether a write that {@code node} received after {@code startNanos} has committed. */
    public boolean hasCommittedSince(SimulatedNode node, long startNanos) {
        return history.reversed().stream()
                .takeWhile(record -> record.getStartNanos() >= startNanos)
                .anyMatch(record -> record.getNodeId() == node.getId()
                        && record.isWriter()
                        && record.getOutcome() == TransactionRecord.Outcome.COMMITTED);
    }

    /** Returns the transactions that have no outcome although their process still runs. */
    public List<TransactionRecord> findUnanswered() {
        return history.stream()
                .filter(record -> record.getOutcome() == TransactionRecord.Outcome.PENDING && isProcessRunning(record))
                .toList();
    }

    /** Checks the history against the stores of {@code nodes}, which must all have applied everything. */
    public void verifyHistory(List<SimulatedNode> nodes) {
        List<StoreContents> stores = nodes.stream()
                .map(node -> EventSchema.readContents(node.getProcess().getTransactionManager()))
                .toList();
        IdenticalVerdicts.checkStores(stores);
        TruthfulOutcomes.checkHistory(history, stores.getFirst());
        LockExclusion.checkHistory(history);
        ConsistentSnapshots.checkHistory(history, serializability.checkHistory(history, stores.getFirst()));
    }

    private boolean isProcessRunning(TransactionRecord record) {
        SimulatedNode node = cluster.getNode(record.getNodeId());
        return node.isRunning() && node.getProcess().equals(processByTransactionId.get(record.getId()));
    }

    private void scheduleArrival(Profile profile) {
        RandomGenerator random = scheduler.getRandom();
        scheduler.scheduleAfter((long) (random.nextExponential() * 1e9 / profile.transactionsPerSecond()), () -> {
            if (!running) {
                return;
            }
            SimulatedNode node = scheduler.drawElement(cluster.getNodesAndLearners());
            if (node.isRunning()) {
                submitTransaction(node, drawOperation(profile));
            }
            scheduleArrival(profile);
        });
    }

    private Operation drawOperation(Profile profile) {
        RandomGenerator random = scheduler.getRandom();
        return new Operation(
                scheduler.drawElement(profile.kinds()),
                random.nextInt(EventSchema.ROW_COUNT),
                scheduler.drawChance(profile.largeProbability()) ? random.nextInt(MAX_PADDING_BYTES) : 0,
                scheduler.drawChance(profile.slowProbability()) ? scheduler.drawNanos(5, 1000) : 0);
    }

    private void recordOrdered(Delivery.Message message) {
        if (message.seqno() > highestOrderedSeqno && Writeset.isWriteset(message.payload())) {
            highestOrderedSeqno = message.seqno();
            serializability.recordOrdered(EventSchema.findTransactionId(message.payload()), message.seqno());
        }
    }
}
