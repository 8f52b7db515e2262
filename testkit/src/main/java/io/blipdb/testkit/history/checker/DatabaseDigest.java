package io.blipdb.testkit.history.checker;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A hash of each table of a database that no client writes any more. */
public record DatabaseDigest(Map<String, HashCode> tableHashes) {
    /** Reads the database on every node, checks that all agree, and returns the digest of the first. */
    public static DatabaseDigest compareReplicas(
            SqlConnection.Factory connections, int nodeCount, Violations violations) throws SQLException {
        List<DatabaseDigest> digests = new ArrayList<>();
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            try (SqlConnection connection = connections.openConnection(nodeIndex)) {
                digests.add(computeDigest(connection));
            }
        }
        if (Set.copyOf(digests).size() > 1) {
            violations.add(Kind.REPLICA_DIVERGENCE, "the nodes have " + digests);
        }
        return digests.getFirst();
    }

    /** Checks that later faults neither lost a commit nor completed a transaction that had failed. */
    public void checkUnchanged(SqlConnection.Factory connections, int nodeCount, Violations violations)
            throws SQLException {
        DatabaseDigest current = compareReplicas(connections, nodeCount, violations);
        if (!equals(current)) {
            violations.add(
                    Kind.CHANGED_AT_REST,
                    Maps.difference(tableHashes, current.tableHashes).toString());
        }
    }

    private static DatabaseDigest computeDigest(SqlConnection connection) throws SQLException {
        // An ALTER whose client was disconnected may still add or drop its column.
        String tablesQuery =
                "SELECT table_name, GROUP_CONCAT(column_name ORDER BY column_name) FROM information_schema.columns"
                        + " WHERE table_schema = DATABASE() AND column_name NOT LIKE 'added%' GROUP BY table_name";
        Map<String, HashCode> hashes = new TreeMap<>();
        for (List<String> table : connection.executeSql(tablesQuery).rows()) {
            Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
            connection.executeSql("SELECT " + table.getLast() + " FROM " + table.getFirst()).rows().stream()
                    .map(List::toString)
                    .sorted()
                    .forEachOrdered(hasher::putUnencodedChars);
            hashes.put(table.getFirst(), hasher.hash());
        }
        return new DatabaseDigest(hashes);
    }
}
