package io.blipdb.mysql;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.sql.session.SqlEngine;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What all connections of a server share.
 *
 * @param acceptedRouterSubjects has a router's subject once for each channel that was ever accepted from it
 * @param handshakeExecutor runs the cryptography of TLS handshakes, so that a reconnect storm delays no open connection
 */
record ServerResources(
        SqlEngine engine,
        MySqlServerOptions options,
        AtomicInteger connectionCount,
        Multiset<String> acceptedRouterSubjects,
        ExecutorService handshakeExecutor) {

    ServerResources(SqlEngine engine, MySqlServerOptions options) {
        this(
                engine,
                options,
                new AtomicInteger(),
                ConcurrentHashMultiset.create(),
                Executors.newFixedThreadPool(
                        options.eventLoopThreadCount(),
                        Thread.ofPlatform()
                                .name("sql-tls-handshake-", 1)
                                .daemon()
                                .factory()));
    }
}
