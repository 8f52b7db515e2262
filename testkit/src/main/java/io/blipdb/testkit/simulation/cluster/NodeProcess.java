package io.blipdb.testkit.simulation.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.base.Ticker;
import io.blipdb.group.Group;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogExecutors;
import io.blipdb.group.log.SegmentedLog;
import io.blipdb.group.protocol.ProtocolGroup;
import io.blipdb.group.transport.TransferPath;
import io.blipdb.replication.TransactionManager;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.replication.lock.LockManager;
import io.blipdb.replication.node.ReplicaCore;
import io.blipdb.replication.node.ReplicaEnvironment;
import io.blipdb.replication.node.ReplicaOptions;
import io.blipdb.storage.Store;
import io.blipdb.testkit.simulation.environment.Gate;
import io.blipdb.testkit.simulation.environment.Scheduler;
import io.blipdb.testkit.simulation.environment.SimulatedThread;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One run of the server on a {@link SimulatedNode}: the production log, group and replication layers. */
public final class NodeProcess {
    private static final long TICK_NANOS = ReplicaCore.TICK_INTERVAL.toNanos();
    private static final long WAKE_UP_NANOS = MICROSECONDS.toNanos(100);
    private static final double STORE_FLUSH_PROBABILITY = 0.03;

    private final SimulatedNode node;
    private final SimulationContext context;
    private final Scheduler scheduler;
    private final Gate gate;
    private final Executor coreThread;
    private final Executor clientThread;
    private final NodeTransport transport;
    private final ProtocolGroup group;
    private final Store store;
    private final ReplicaCore replica;
    private final Gate workerGate = new Gate();
    private long tickCount;
    private long clockOffsetNanos;
    private int clockRate = 1;

    NodeProcess(SimulatedNode node, SimulationContext context, Gate gate, GroupConfig config) throws IOException {
        this.node = node;
        this.context = context;
        this.scheduler = context.scheduler();
        this.gate = gate;
        coreThread = new SimulatedThread(scheduler, gate, gate, () -> drawDelayNanos(WAKE_UP_NANOS), this::flushGroup);
        clientThread = createThread(gate, WAKE_UP_NANOS);
        transport = new NodeTransport(node.getId(), context);
        var learnerLinks = new SimulatedLearnerLinks(config, context, coreThread);
        group = new ProtocolGroup(
                config,
                openLog(),
                context.variant().decorateWitness(node, node.getWitness()),
                transport.getTransport(),
                learnerLinks,
                TransferPath.NONE,
                coreThread,
                scheduler.getRandom(),
                node::recordGroupEvent);
        transport.startReceiving(context.variant().decorateListener(group), coreThread);
        learnerLinks.startReceiving(group);
        Store durableStore = node.getStorage().store();
        store = context.profile().buffered() ? new DrainedStore(durableStore) : durableStore;
        replica = createReplica(context.variant().decorateGroup(new ObservedGroup(group, node, context, coreThread)));
        replica.start();
        scheduleTick();
    }

    public ProtocolGroup getGroup() {
        return group;
    }

    public LockManager getLocks() {
        return replica.getLocks();
    }

    public TransactionManager getTransactionManager() {
        return replica.getTransactionManager();
    }

    public CompletableFuture<?> flushStore() {
        return replica.flushStore();
    }

    public ChannelService getChannels() {
        return replica.getChannels();
    }

    public Executor getClientThread() {
        return clientThread;
    }

    /** Stops all threads until the returned action runs. */
    public Runnable pause() {
        gate.suspend();
        return gate::resume;
    }

    /** Holds back the replica's long tasks, such as validations, until the returned action runs. */
    public Runnable stallWorker() {
        workerGate.suspend();
        return workerGate::resume;
    }

    public void shiftClock(long offsetNanos) {
        clockOffsetNanos += offsetNanos;
    }

    public void setClockRate(int newClockRate) {
        clockRate = newClockRate;
    }

    /** Ends the threads of the store. */
    void closeStore() {
        store.close();
    }

    private Log openLog() throws IOException {
        long latencyNanos = context.profile().syncLatencyNanos();
        Gate device = node.getLogDevice();
        LogExecutors executors = new LogExecutors(
                coreThread,
                createThread(device, latencyNanos),
                createThread(device, latencyNanos),
                createThread(device, latencyNanos),
                node::onLogFailure);
        SegmentedLog log =
                SegmentedLog.open(node.getStorage().disk(), context.profile().log(), executors);
        if (context.profile().log().retentionBytes() == 0) {
            // As on a full volume, even a member of the view then needs a full copy.
            log.reportFreeSpace(0);
        }
        return context.variant().decorateLog(node.getId(), new ObservedLog(log, node, context));
    }

    private ReplicaCore createReplica(Group observedGroup) {
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return scheduler.getNowNanos();
            }
        };
        Gate device = node.getStoreDevice();
        Executor worker = createThread(device, TICK_NANOS);
        ReplicaEnvironment environment = new ReplicaEnvironment(
                createThread(device, WAKE_UP_NANOS),
                createThread(device, WAKE_UP_NANOS),
                clientThread,
                createThread(device, WAKE_UP_NANOS),
                task -> worker.execute(() -> workerGate.runWhenOpen(task)),
                ticker,
                () -> Instant.EPOCH.plusNanos(ticker.read()),
                scheduler.getRandom().nextLong(),
                node::reportUnexpectedFailure);
        ReplicaOptions options = new ReplicaOptions(
                node.getTransferDirectory(),
                ReplicaOptions.DEFAULT_TRANSFER_BYTES_PER_SECOND,
                Integer.MAX_VALUE,
                context.profile().certificationWindowBytes());
        return new ReplicaCore(store, observedGroup, context.deltaEvaluator(), options, environment);
    }

    private Executor createThread(Gate device, long meanDelayNanos) {
        return new SimulatedThread(scheduler, gate, device, () -> drawDelayNanos(meanDelayNanos), () -> {});
    }

    private long drawDelayNanos(long meanNanos) {
        return (long) (meanNanos * scheduler.getRandom().nextExponential());
    }

    private void flushGroup() {
        transport.flushOutput();
        group.flushOutput();
    }

    public long getTickCount() {
        return tickCount;
    }

    private void scheduleTick() {
        long delayNanos = TICK_NANOS / clockRate;
        shiftClock(TICK_NANOS - delayNanos);
        scheduler.scheduleAfter(delayNanos, () -> coreThread.execute(this::onTick));
    }

    private void onTick() {
        long nowNanos = scheduler.getNowNanos() + clockOffsetNanos;
        transport.onTick(nowNanos);
        group.onTick(nowNanos);
        replica.onTick();
        tickCount++;
        if (scheduler.drawChance(STORE_FLUSH_PROBABILITY)) {
            replica.flushStore();
        }
        scheduleTick();
    }
}
