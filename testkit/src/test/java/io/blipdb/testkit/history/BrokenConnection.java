package io.blipdb.testkit.history;

import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;

/** Makes a real cluster behave like a defective one. */
final class BrokenConnection implements SqlConnection {
    enum Defect {
        /** SERIALIZABLE is only snapshot isolation. */
        UNCERTIFIED_READS,
        /** Every level is READ COMMITTED. */
        SNAPSHOT_PER_STATEMENT,
        /** Autocommit queries use an old snapshot, which is still serializable. */
        NO_READ_BARRIER,
        LOCKING_READS_IGNORED,
        TABLE_LOCKS_IGNORED,
        GUARD_IGNORED,
        SEAT_CONDITION_IGNORED,
        UNIQUE_KEY_IGNORES_COLLATION,
        FOREIGN_KEYS_IGNORED,
        GENERATED_KEY_REUSED,
        /** Each node generates keys from a range of its own. */
        GENERATED_KEYS_BY_NODE,
        INCOMPLETE_INDEX,
        ACKNOWLEDGED_COMMIT_DROPPED,
        CONFLICT_AFTER_COMMIT,
        NOT_PRIMARY_AFTER_COMMIT,
        /** The second write of a transaction fails, and the first stays. */
        NOT_PRIMARY_WITHOUT_ROLLBACK,
        AUTOCOMMIT_APPLIED_TWICE,
        SAVEPOINT_ROLLBACK_IGNORED
    }

    private static final AtomicLong LAST_GENERATED_KEY = new AtomicLong();

    private final Defect defect;
    private final int nodeIndex;
    private final SqlConnection server;
    private final SqlConnection oldSnapshot;
    private boolean inTransaction;
    private int writeCount;

    BrokenConnection(Defect defect, SqlConnection.Factory factory, int nodeIndex) throws SQLException {
        this.defect = defect;
        this.nodeIndex = nodeIndex;
        server = factory.openConnection(nodeIndex);
        oldSnapshot = factory.openConnection(nodeIndex);
        oldSnapshot.executeSql("BEGIN");
        switch (defect) {
            case UNCERTIFIED_READS -> server.executeSql("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ");
            case SNAPSHOT_PER_STATEMENT -> server.executeSql("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED");
            case FOREIGN_KEYS_IGNORED -> server.executeSql("SET foreign_key_checks = 0");
            default -> {}
        }
    }

    @Override
    public Reply executeSql(String sql, Object... parameters) throws SQLException {
        if (defect == Defect.NO_READ_BARRIER && !inTransaction && sql.startsWith("SELECT") && !sql.contains(" FOR ")) {
            return oldSnapshot.executeSql(sql, parameters);
        }
        if (defect == Defect.AUTOCOMMIT_APPLIED_TWICE && !inTransaction && sql.startsWith("INSERT")) {
            server.executeSql(sql, parameters);
        }
        writeCount = sql.startsWith("INSERT") ? writeCount + 1 : 0;
        if (defect == Defect.NOT_PRIMARY_WITHOUT_ROLLBACK && writeCount == 2) {
            throw new SQLException("refusal of one statement", "08S01", Operation.NOT_PRIMARY);
        }
        inTransaction = sql.equals("BEGIN") || (inTransaction && !sql.matches("COMMIT|ROLLBACK"));
        Reply reply = server.executeSql(rewriteSql(sql), parameters);
        if (sql.equals("COMMIT") && defect == Defect.CONFLICT_AFTER_COMMIT) {
            throw new SQLException("false conflict", "40001", Operation.CONFLICT);
        }
        if (sql.equals("COMMIT") && defect == Defect.NOT_PRIMARY_AFTER_COMMIT) {
            throw new SQLException("false refusal", "08S01", Operation.NOT_PRIMARY);
        }
        return reply;
    }

    @Override
    public void close() throws SQLException {
        server.close();
        oldSnapshot.close();
    }

    /** Passing the key through LAST_INSERT_ID keeps the other checks of the workload satisfied. */
    private String insertWithNodeKeys(String sql) {
        long firstKey = nodeIndex * 1_000_000_000L + LAST_GENERATED_KEY.addAndGet(10);
        return sql.replaceAll("\\((\\d+), (\\d)\\)", "(LAST_INSERT_ID(" + firstKey + ") + $2, $1, $2)")
                .replace("orders (", "orders (id, ");
    }

    private String rewriteSql(String sql) {
        return switch (defect) {
            case SNAPSHOT_PER_STATEMENT -> sql.replace("REPEATABLE READ", "READ COMMITTED");
            case LOCKING_READS_IGNORED -> sql.replaceAll(" FOR UPDATE.*", "");
            case TABLE_LOCKS_IGNORED -> sql.startsWith("LOCK") ? "UNLOCK TABLES" : sql;
            case GUARD_IGNORED -> sql.replace("remaining >= ?", "remaining + 2 >= ?");
            case SEAT_CONDITION_IGNORED -> sql.replace(" AND buyer = 0", "");
            case UNIQUE_KEY_IGNORES_COLLATION -> sql.replace("VARCHAR(40)", "VARCHAR(40) COLLATE utf8mb4_bin");
            case GENERATED_KEY_REUSED ->
                sql.startsWith("INSERT")
                        ? sql.replaceAll("\\((?=\\d)", "(1, ")
                                .replace("INSERT INTO orders (", "REPLACE INTO orders (id, ")
                        : sql;
            case GENERATED_KEYS_BY_NODE -> sql.startsWith("INSERT") ? insertWithNodeKeys(sql) : sql;
            case INCOMPLETE_INDEX -> sql.contains("FORCE INDEX (added") ? sql + " AND id > 0" : sql;
            case ACKNOWLEDGED_COMMIT_DROPPED -> sql.equals("COMMIT") ? "ROLLBACK" : sql;
            case SAVEPOINT_ROLLBACK_IGNORED -> sql.replace("ROLLBACK TO", "RELEASE");
            default -> sql;
        };
    }
}
