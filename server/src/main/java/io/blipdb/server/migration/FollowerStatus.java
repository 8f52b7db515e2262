package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;

/** A cluster's row of SHOW REPLICA STATUS, which is empty unless it has a source. */
record FollowerStatus(Map<String, String> values) {
    static FollowerStatus readStatus(Connection cluster) throws SQLException {
        return new FollowerStatus(Queries.queryRecord(cluster, "SHOW REPLICA STATUS"));
    }

    /** Throws unless the cluster has applied the source's log through {@code position} within {@code timeout}. */
    static void awaitPosition(Connection cluster, SourceLock.Position position, Duration timeout) throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (FollowerStatus status = readStatus(cluster); !status.hasReached(position); status = readStatus(cluster)) {
            checkArgument(
                    status.isRunning() && stopwatch.elapsed().compareTo(timeout) < 0,
                    "the target has not reached the source's position %s:%s within %s s; see SHOW REPLICA STATUS",
                    position.file(),
                    position.offset(),
                    timeout.toSeconds());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
    }

    boolean hasSource() {
        return !values.isEmpty();
    }

    boolean isRunning() {
        return "Yes".equals(values.get("replica_sql_running"));
    }

    HostAndPort getSourceAddress() {
        return HostAndPort.fromHost(values.getOrDefault("source_host", ""))
                .withDefaultPort(Integer.parseInt(values.getOrDefault("source_port", "")));
    }

    boolean isAt(SourceLock.Position position) {
        return position.file().equals(values.get("source_log_file"))
                && Long.toString(position.offset()).equals(values.get("exec_source_log_pos"));
    }

    private boolean hasReached(SourceLock.Position position) {
        String file = values.getOrDefault("source_log_file", "");
        return file.equals(position.file())
                ? Long.parseLong(values.getOrDefault("exec_source_log_pos", "0")) >= position.offset()
                : Comparator.comparingInt(String::length)
                                .thenComparing(Comparator.naturalOrder())
                                .compare(file, position.file())
                        > 0;
    }
}
