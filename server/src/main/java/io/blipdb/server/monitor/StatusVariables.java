package io.blipdb.server.monitor;

import io.blipdb.group.GroupStatus;
import io.blipdb.replication.ReplicationStatus;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The node's rows of {@code SHOW STATUS}, under Galera's names where monitors expect them. */
public final class StatusVariables {
    private record GaleraState(int code, String comment) {}

    private StatusVariables() {}

    public static Map<String, String> listVariables(Observation observation) {
        GroupStatus group = observation.group();
        ReplicationStatus replication = observation.replication();
        GaleraState state = getGaleraState(observation);
        Map<String, String> variables = new TreeMap<>();
        replication.counters().forEach((name, value) -> variables.put("blipdb_" + name, value.toString()));
        variables.put("blipdb_node_name", observation.local().name());
        variables.put("blipdb_node_role", observation.getRole());
        variables.put("blipdb_node_pool", observation.getPool());
        variables.put("blipdb_sequencer", observation.getSequencerName());
        variables.put("blipdb_cluster_version", Integer.toString(group.clusterVersion()));
        variables.put("blipdb_epoch", Long.toString(group.epoch()));
        variables.put("blipdb_snapshot_transfers", Long.toString(replication.snapshotTransferCount()));
        variables.put("blipdb_log_size_bytes", Long.toString(observation.logSizeBytes()));
        variables.put("blipdb_archived_seqno", Long.toString(observation.archivedSeqno()));
        variables.put("blipdb_archive_gap_seqno", Long.toString(observation.archiveGapSeqno()));
        variables.put("blipdb_send_queue_bytes", Long.toString(group.pendingBytes()));
        variables.put("blipdb_waiting_reason", group.waitingReason());
        variables.put("wsrep_cluster_conf_id", Long.toString(group.view().id()));
        variables.put("wsrep_cluster_size", Long.toString(countComponentMembers(group)));
        variables.put("wsrep_cluster_state_uuid", new UUID(0, group.clusterId()).toString());
        variables.put("wsrep_cluster_status", group.primary() ? "Primary" : "non-Primary");
        variables.put("wsrep_connected", "ON");
        variables.put("wsrep_flow_control_active", Boolean.toString(group.throttled()));
        variables.put("wsrep_last_committed", Long.toString(replication.appliedSeqno()));
        variables.put("wsrep_local_cert_failures", Long.toString(replication.localConflictCount()));
        variables.put("wsrep_local_commits", Long.toString(replication.localCommitCount()));
        variables.put("wsrep_local_recv_queue", Long.toString(replication.receiveQueueLength()));
        variables.put("wsrep_local_state", Integer.toString(state.code()));
        variables.put("wsrep_local_state_comment", state.comment());
        variables.put("wsrep_ready", observation.isReady() ? "ON" : "OFF");
        return variables;
    }

    private static long countComponentMembers(GroupStatus group) {
        return group.primary()
                ? group.view().listIdsWithoutReplicas().size()
                : group.members().stream()
                        .filter(GroupStatus.MemberStatus::reachable)
                        .count();
    }

    private static GaleraState getGaleraState(Observation observation) {
        return switch (observation.isDraining()
                ? ReplicationStatus.State.STOPPED
                : observation.replication().state()) {
            case NON_PRIMARY, STOPPED -> new GaleraState(0, "Initialized");
            case RECEIVING_FULL_COPY -> new GaleraState(1, "Joining");
            case CATCHING_UP, AWAITING_UPGRADE -> new GaleraState(3, "Joined");
            case SYNCED -> new GaleraState(4, "Synced");
        };
    }
}
