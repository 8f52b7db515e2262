package io.blipdb.server.monitor;

import com.google.common.primitives.Longs;
import io.blipdb.group.transport.LinkState;
import io.blipdb.mysql.RequestStatistics;
import io.blipdb.replication.metrics.Stage;
import io.blipdb.server.monitor.NodeStatus.LearnerState;
import io.blipdb.server.monitor.NodeStatus.MemberState;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.core.metrics.SummaryWithCallback;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Quantiles;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.HistogramIterationValue;

/** The Prometheus metrics of one node. */
final class Metrics {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final double MILLIS_PER_SECOND = 1e3;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter blips = Counter.builder()
            .name("blipdb_blips_total")
            .help("Blips that this node reported.")
            .withoutExemplars()
            .register(registry);
    private final Counter refusedRequests = Counter.builder()
            .name("blipdb_refused_requests_total")
            .help("Requests that got error 1047.")
            .withoutExemplars()
            .register(registry);
    private final Histogram commitSeconds = addHistogram(
            "commit_duration_seconds", "Time from COMMIT to the verdict, for this node's write transactions.");
    private final Histogram requestSeconds =
            addHistogram("request_duration_seconds", "Time from the arrival of a request to the end of its response.");
    private final NodeMonitor.Sources sources;

    Metrics(NodeMonitor.Sources sources) {
        this.sources = sources;
        addCounter(
                "commits",
                "Committed write transactions of this node.",
                node -> node.replication().localCommitCount());
        addCounter(
                "conflicts",
                "Transactions of this node that lost certification.",
                node -> node.replication().localConflictCount());
        addCounter(
                "snapshot_transfers",
                "Full copies received.",
                node -> node.replication().snapshotTransferCount());
        addGauge("ready", "1 if the node serves clients.", node -> node.isReady() ? 1 : 0);
        addGauge(
                "view_id",
                "Increases with each membership change.",
                node -> node.group().view().id());
        addGauge(
                "view_members",
                "Members of the last known view.",
                node -> node.group().view().listIdsWithoutReplicas().size());
        addGauge(
                "reachable_members",
                "Members that this node has a route to, including itself.",
                node -> node.toStatus().countReachableMembers());
        addGauge(
                "epoch",
                "Increases with each sequencer election.",
                node -> node.group().epoch());
        addGauge(
                "applied_seqno",
                "The last seqno that this node applied.",
                node -> node.replication().appliedSeqno());
        addGauge(
                "throttled",
                "1 while admission control slows commits.",
                node -> node.group().throttled() ? 1 : 0);
        addGauge(
                "disk_headroom_bytes",
                "Local disk space that new data may take.",
                node -> node.getCounter("disk_headroom_bytes"));
        addGauge(
                "disk_low",
                "1 from when that space is below a tenth of the volume until it is a quarter.",
                node -> node.getCounter("disk_low"));
        addGauge(
                "cluster_disk_headroom_bytes",
                "Space for new data in the cluster; at 0, writes that add data fail.",
                node -> node.getCounter("cluster_disk_headroom_bytes"));
        addGauge("archive_enabled", "1 if archive_dir is set.", node -> node.isArchiveEnabled() ? 1 : 0);
        addGauge("archived_seqno", "The last seqno that is durable in archive_dir.", Observation::archivedSeqno);
        addGauge(
                "archive_gap_seqno",
                "The last seqno that left the log before it was archived, or 0.",
                Observation::archiveGapSeqno);
        addGauge("log_size_bytes", "Disk space of the log.", Observation::logSizeBytes);
        addLabeledGauge(
                "member_lag_entries",
                "Committed entries that the member has not both synced and applied.",
                this::collectLags,
                "member",
                "zone");
        addLabeledGauge("node_role", "1, with this node's role and pool.", this::collectRole, "role", "pool");
        addLearnerGauge(
                "replica_lag_seconds",
                "How long the replica or standby takes to apply a commit.",
                state -> (double) state.lagMillis() / MILLIS_PER_SECOND);
        addLabeledGauge(
                "replica_max_lag_seconds",
                "The highest blipdb_replica_lag_seconds, or 0.",
                callback -> callback.call((double) sources.observations().get().toStatus().learners().stream()
                                .mapToLong(LearnerState::lagMillis)
                                .max()
                                .orElse(0)
                        / MILLIS_PER_SECOND));
        addLearnerGauge(
                "replica_reachable",
                "1 if the replica or standby has a member as its upstream.",
                state -> state.reachable() ? 1 : 0);
        addLabeledGauge(
                "link_up",
                "1 if the direct link is stable; absent if the receiver is unreachable.",
                this::collectLinks,
                "sender",
                "receiver");
        addLabeledGauge("status", "The numeric rows of SHOW STATUS.", this::collectStatusVariables, "variable");
        SummaryWithCallback.builder()
                .name("blipdb_stage_duration_seconds")
                .help("Time in each stage of a read barrier, a lock request or a commit.")
                .labelNames("stage")
                .callback(this::collectStages)
                .register(registry);
        JvmMemoryMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    void recordBlip() {
        blips.inc();
    }

    void recordSample(AbstractHistogram commitMicros, RequestStatistics requests) {
        copyLatencies(commitMicros, commitSeconds);
        copyLatencies(requests.latencyMicros(), requestSeconds);
        refusedRequests.inc(requests.refusedCount());
    }

    private static void copyLatencies(AbstractHistogram latencyMicros, Histogram seconds) {
        for (HistogramIterationValue bucket : latencyMicros.recordedValues()) {
            for (long index = 0; index < bucket.getCountAtValueIteratedTo(); index++) {
                seconds.observe((double) bucket.getValueIteratedTo() / MICROS_PER_SECOND);
            }
        }
    }

    PrometheusRegistry getRegistry() {
        return registry;
    }

    private Histogram addHistogram(String name, String help) {
        return Histogram.builder()
                .name("blipdb_" + name)
                .help(help)
                .classicOnly()
                .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
                .withoutExemplars()
                .register(registry);
    }

    private void addCounter(String name, String help, ToLongFunction<Observation> value) {
        CounterWithCallback.builder()
                .name("blipdb_" + name + "_total")
                .help(help)
                .callback(callback -> callback.call(
                        (double) value.applyAsLong(sources.observations().get())))
                .register(registry);
    }

    private void addGauge(String name, String help, ToLongFunction<Observation> value) {
        addLabeledGauge(
                name,
                help,
                callback -> callback.call(
                        (double) value.applyAsLong(sources.observations().get())));
    }

    private void addLabeledGauge(
            String name, String help, Consumer<GaugeWithCallback.Callback> collector, String... labelNames) {
        GaugeWithCallback.builder()
                .name("blipdb_" + name)
                .help(help)
                .labelNames(labelNames)
                .callback(collector)
                .register(registry);
    }

    private void collectStages(SummaryWithCallback.Callback callback) {
        Observation node = sources.observations().get();
        for (Stage stage : Stage.values()) {
            callback.call(
                    node.getCounter(stage.getCountName()),
                    (double) node.getCounter(stage.getMicrosName()) / MICROS_PER_SECOND,
                    Quantiles.EMPTY,
                    stage.getName());
        }
    }

    private void addLearnerGauge(String name, String help, ToDoubleFunction<LearnerState> value) {
        addLabeledGauge(
                name,
                help,
                callback -> sources.observations()
                        .get()
                        .toStatus()
                        .learners()
                        .forEach(state -> callback.call(
                                value.applyAsDouble(state),
                                state.node().name(),
                                state.role(),
                                state.pool(),
                                state.node().zone())),
                "replica",
                "role",
                "pool",
                "zone");
    }

    private void collectRole(GaugeWithCallback.Callback callback) {
        Observation node = sources.observations().get();
        callback.call(1, node.getRole(), node.getPool());
    }

    private void collectLags(GaugeWithCallback.Callback callback) {
        NodeStatus status = sources.observations().get().toStatus();
        for (MemberState state : status.members()) {
            callback.call(
                    (double)
                            Math.max(0, status.committedSeqno() - Math.min(state.durableSeqno(), state.appliedSeqno())),
                    state.member().name(),
                    state.member().zone());
        }
    }

    private void collectLinks(GaugeWithCallback.Callback callback) {
        for (MemberState receiver : sources.observations().get().toStatus().members()) {
            receiver.incomingLinks()
                    .forEach((sender, state) -> callback.call(
                            state == LinkState.UP ? 1 : 0,
                            sender,
                            receiver.member().name()));
        }
    }

    private void collectStatusVariables(GaugeWithCallback.Callback callback) {
        sources.statusVariables().get().forEach((name, text) -> {
            Long value = Longs.tryParse(text);
            if (value != null) {
                callback.call(value.doubleValue(), name);
            }
        });
    }
}
