package io.blipdb.router.net;

import com.google.common.base.Throwables;
import io.blipdb.router.protocol.NodeAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each change in the result of dialing a node, and not the attempts that repeat it. Thread-safe. */
final class ConnectionLog {
    private static final Logger LOG = LoggerFactory.getLogger(RouterServer.class);
    private static final String CONNECTED = "";

    private final Map<NodeAddress, String> resultByNode = new ConcurrentHashMap<>();

    void recordSuccess(NodeAddress node) {
        if (!CONNECTED.equals(resultByNode.put(node, CONNECTED))) {
            LOG.info("Connected to {} at {}:{}", node.name(), node.host(), node.port());
        }
    }

    void recordFailure(NodeAddress node, Throwable failure) {
        String reason = Throwables.getRootCause(failure).toString();
        if (!reason.equals(resultByNode.put(node, reason))) {
            LOG.warn("No channel to {} at {}:{}: {}", node.name(), node.host(), node.port(), reason);
        }
    }
}
