package io.blipdb.mysql;

import io.blipdb.replication.TransactionManager;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;

/** A server for eight connections, with a session of root and a raw client that has not logged in. */
@SuppressWarnings("NullAway.Init")
abstract class RawClientFixture {
    static final int COM_QUERY = 3;
    static final int COM_STMT_PREPARE = 22;
    static final int COM_STMT_EXECUTE = 23;

    @AutoClose
    TestServer server;

    @AutoClose
    JdbcClient root;

    @AutoClose
    RawClient client;

    void startServer(UnaryOperator<TransactionManager> decorator) throws Exception {
        server = new TestServer(8, false, decorator);
        root = server.connect("");
        client = new RawClient(server.getPort());
    }
}
