package io.blipdb.mysql;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link MySqlServer}.
 *
 * @param address the address to listen on; port 0 selects a free port
 * @param tlsContext the server context with which TLS is offered, or null not to offer it
 * @param requireTls whether a login without TLS is refused
 * @param routerAccess null to refuse routers
 */
public record MySqlServerOptions(
        InetSocketAddress address,
        int eventLoopThreadCount,
        int maxConnections,
        @Nullable SslContext tlsContext,
        boolean requireTls,
        @Nullable RouterAccess routerAccess) {
    public MySqlServerOptions {
        checkArgument(eventLoopThreadCount > 0, "eventLoopThreadCount must be positive: %s", eventLoopThreadCount);
        checkArgument(maxConnections > 0, "maxConnections must be positive: %s", maxConnections);
        checkArgument(tlsContext != null || !requireTls, "requireTls needs a tlsContext");
    }
}
