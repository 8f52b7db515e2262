package io.blipdb.router.net;

import io.blipdb.router.protocol.NodeAddress;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The settings of a {@link RouterServer}.
 *
 * @param address the address to listen on; port 0 selects a free port
 * @param nodes the members to start with
 * @param poolName the pool whose nodes get the sessions
 * @param memoryLimitBytes for the state, records and buffers of all sessions
 * @param clientTlsContext the server context for clients that ask for TLS
 * @param nodeTlsContext the client context for channels, with the router's certificate
 */
public record RouterOptions(
        InetSocketAddress address,
        String zone,
        List<NodeAddress> nodes,
        int threadCount,
        int maxConnections,
        long memoryLimitBytes,
        SslContext clientTlsContext,
        SslContext nodeTlsContext,
        String poolName) {}
