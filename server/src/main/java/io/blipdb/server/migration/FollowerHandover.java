package io.blipdb.server.migration;

import static io.blipdb.sql.catalog.SqlQuoting.quoteString;

import com.google.common.net.HostAndPort;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes a follower continue after the snapshot of a copy. A follower has one position, in the log of one server, for all
 * databases.
 *
 * @param omittedDatabases the source's databases that the copy omits
 * @param position null if the source has no binary log
 */
record FollowerHandover(SourceAddress address, List<String> omittedDatabases, SourceLock.@Nullable Position position) {
    static FollowerHandover readHandover(
            Connection source,
            HostAndPort address,
            List<String> copiedDatabases,
            SourceLock.@Nullable Position position)
            throws SQLException {
        return new FollowerHandover(
                SourceAddress.readAddress(source, address),
                SourceObject.selectDatabases(source, List.of()).stream()
                        .filter(database -> !copiedDatabases.contains(database))
                        .toList(),
                position);
    }

    /** Returns why the cluster's follower would skip or repeat transactions after the copy. */
    Optional<String> findObstacle(Connection cluster) throws SQLException {
        FollowerStatus status = FollowerStatus.readStatus(cluster);
        if (!status.hasSource()) {
            return Optional.empty();
        }
        List<String> earlierDatabases = listEarlierDatabases(cluster);
        if (position != null && !earlierDatabases.isEmpty() && !status.isAt(position)) {
            return Optional.of(
                    "the target has %s from another position of the source, and can follow from only one; drop them and copy all databases with one command, or run RESET REPLICA ALL to follow none"
                            .formatted(earlierDatabases));
        }
        if (status.isRunning()) {
            return Optional.of("the target follows a source; run STOP REPLICA first");
        }
        if (position != null && !address.isReachedAt(status.getSourceAddress())) {
            return Optional.of(
                    "the target's source is %s, whose log may not be that of --source %s; name one server in both, or run RESET REPLICA ALL and name the source after the copy"
                            .formatted(status.getSourceAddress(), address.connected()));
        }
        return Optional.empty();
    }

    /** Sets the position if the cluster has a source, and returns the advice for the operator. */
    String setPosition(Connection cluster) throws SQLException {
        if (position == null) {
            return "The source has no binary log, so the cluster cannot follow it.";
        }
        // Another copy may have run meanwhile.
        Optional<String> obstacle = findObstacle(cluster);
        if (obstacle.isPresent()) {
            throw new SQLException(obstacle.get());
        }
        String sql = "CHANGE REPLICATION SOURCE TO SOURCE_LOG_FILE = %s, SOURCE_LOG_POS = %d"
                .formatted(quoteString(position.file()), position.offset());
        if (FollowerStatus.readStatus(cluster).hasSource()) {
            Queries.executeStatement(cluster, sql);
            return "Executed " + sql + "; START REPLICA continues there.";
        }
        List<String> earlierDatabases = listEarlierDatabases(cluster);
        return earlierDatabases.isEmpty()
                ? "To follow, name the source, and then run " + sql
                : "The cluster has %s from another snapshot, so it cannot follow the source. For that, copy all databases with one command."
                        .formatted(earlierDatabases);
    }

    private List<String> listEarlierDatabases(Connection cluster) throws SQLException {
        return SourceObject.selectDatabases(cluster, List.of()).stream()
                .filter(omittedDatabases::contains)
                .toList();
    }
}
