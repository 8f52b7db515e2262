package io.blipdb.sql.session;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.SessionMetadata.Connection;
import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import io.blipdb.sql.executor.SessionMetadata.OpenTransaction;
import io.blipdb.sql.session.ClusterActivity.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sessions and digests as one statement sees them: those of all nodes if its session is routed, or else of this node. */
record ActivityView(Session session, ExecutionContext context) {
    List<Connection> listConnections() {
        if (context.isAccountDropped()) {
            checkLogin();
            return List.of(session.describeConnection(session.getLogins().isConfirmed()));
        }
        // A session that has just moved can be open on two nodes.
        Map<Long, Connection> connectionsById = new TreeMap<>();
        for (Connection connection : listRows(Kind.CONNECTIONS, Connection.class)) {
            connectionsById.merge(
                    connection.id(),
                    connection,
                    (first, second) -> first.elapsedSeconds() <= second.elapsedSeconds() ? first : second);
        }
        return List.copyOf(connectionsById.values());
    }

    List<OpenTransaction> listTransactions() {
        return listRows(Kind.TRANSACTIONS, OpenTransaction.class);
    }

    List<DigestSummary> listDigests() {
        context.confirmLogin();
        Map<List<@Nullable String>, DigestSummary> summariesByKey = new LinkedHashMap<>();
        for (DigestSummary summary : listRows(Kind.DIGESTS, DigestSummary.class)) {
            summariesByKey.merge(Arrays.asList(summary.database(), summary.text()), summary, DigestSummary::plus);
        }
        return List.copyOf(summariesByKey.values());
    }

    private <T> List<T> listRows(Kind kind, Class<T> rowClass) {
        checkLogin();
        ClusterActivity activity = session.getEngine().getActivity();
        boolean isConfirmed = session.getLogins().isConfirmed();
        List<Record> rows = new ArrayList<>();
        if (session.getMigration().isRouted() && activity.hasPeers()) {
            context.requireWorkerThread();
            ClusterActivity.PeerRows peerRows = activity.fetchPeerRows(kind, isConfirmed, context::awaitCompletion);
            rows.addAll(peerRows.rows());
            if (peerRows.silentNodeCount() > 0) {
                context.addWarning(
                        ErrorCode.UNKNOWN_ERROR,
                        "The result lacks the rows of %d nodes, which did not reply"
                                .formatted(peerRows.silentNodeCount()));
            }
        }
        rows.addAll(0, activity.listLocalRows(kind, isConfirmed));
        return rows.stream().map(rowClass::cast).toList();
    }

    private void checkLogin() {
        if (session.getLogins().mayBeOutdated()) {
            throw Failures.createNotPrimaryError();
        }
    }
}
