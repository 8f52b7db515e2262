package io.blipdb.mysql;

import io.blipdb.sql.session.SqlEngine;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all connections of a server share.
 *
 * @param availableInputBytes the memory that is left for large requests and uploaded files
 * @param handshakeExecutor runs the cryptography of TLS handshakes, so that a reconnect storm delays no open connection
 */
record ServerResources(
        SqlEngine engine,
        MySqlServerOptions options,
        AtomicInteger connectionCount,
        AtomicLong availableInputBytes,
        ExecutorService handshakeExecutor) {
    /** Decoding and parsing a request hold several copies of it, at up to two bytes a character. */
    private static final int HEAP_BYTES_PER_INPUT_BYTE = 16;

    ServerResources(SqlEngine engine, MySqlServerOptions options) {
        this(
                engine,
                options,
                new AtomicInteger(),
                new AtomicLong(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_INPUT_BYTE),
                Executors.newFixedThreadPool(
                        options.eventLoopThreadCount(),
                        Thread.ofPlatform()
                                .name("sql-tls-handshake-", 1)
                                .daemon()
                                .factory()));
    }
}
