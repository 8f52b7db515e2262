package io.blipdb.testkit.fault;

import io.blipdb.bench.client.Target;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.TreeMap;

/**
 * The status counters of a whole cluster. Counters that a server lacks are 0.
 *
 * @param sequencerIndex the node that is the sequencer of the highest epoch, or 0 if none claims to be
 */
public record ClusterStatus(long viewId, long epoch, long snapshotTransferCount, int sequencerIndex) {
    public static ClusterStatus query(Target target) throws SQLException {
        long viewId = 0;
        long epoch = 0;
        long snapshotTransferCount = 0;
        int sequencerIndex = 0;
        for (int nodeIndex = 0; nodeIndex < target.endpoints().size(); nodeIndex++) {
            Map<String, String> status = queryVariables(target, nodeIndex);
            viewId = Math.max(viewId, getCounter(status, "wsrep_cluster_conf_id"));
            snapshotTransferCount += getCounter(status, "blipdb_snapshot_transfers");
            long nodeEpoch = getCounter(status, "blipdb_epoch");
            if (nodeEpoch >= epoch
                    && status.getOrDefault("blipdb_node_name", "").equals(status.get("blipdb_sequencer"))) {
                sequencerIndex = nodeIndex;
            }
            epoch = Math.max(epoch, nodeEpoch);
        }
        return new ClusterStatus(viewId, epoch, snapshotTransferCount, sequencerIndex);
    }

    /** Returns SHOW GLOBAL STATUS of one node. */
    public static Map<String, String> queryVariables(Target target, int nodeIndex) throws SQLException {
        Map<String, String> variables = new TreeMap<>();
        try (Connection connection = target.openConnection(nodeIndex);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SHOW GLOBAL STATUS")) {
            while (rows.next()) {
                variables.put(rows.getString(1), rows.getString(2));
            }
        }
        return variables;
    }

    private static long getCounter(Map<String, String> status, String name) {
        return new BigInteger(status.getOrDefault(name, "0")).longValue();
    }
}
