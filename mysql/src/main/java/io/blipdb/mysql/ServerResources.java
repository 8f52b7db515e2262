package io.blipdb.mysql;

import io.blipdb.sql.session.SqlEngine;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What all connections of a server share.
 *
 * @param handshakeExecutor runs the cryptography of TLS handshakes, so that a reconnect storm delays no open connection
 */
record ServerResources(
        SqlEngine engine,
        MySqlServerOptions options,
        AtomicInteger connectionCount,
        ExecutorService handshakeExecutor) {

    ServerResources(SqlEngine engine, MySqlServerOptions options) {
        this(
                engine,
                options,
                new AtomicInteger(),
                Executors.newFixedThreadPool(
                        options.eventLoopThreadCount(),
                        Thread.ofPlatform()
                                .name("sql-tls-handshake-", 1)
                                .daemon()
                                .factory()));
    }
}
