package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.checker.OutcomeChecker;
import io.blipdb.testkit.history.checker.Violations;
import io.blipdb.testkit.history.client.Isolation;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Session;
import io.blipdb.testkit.history.client.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Transfers money among a few accounts. Increments, locking reads and plain reads compete for the same rows. */
final class BankWorkload implements Workload {
    private static final int ACCOUNT_COUNT = 8;
    private static final int INITIAL_BALANCE = 50;
    private static final String DEPOSIT = "UPDATE accounts SET balance = balance + ? WHERE id = ?";
    private static final String READ_BALANCE = "SELECT balance FROM accounts WHERE id = ?";

    private record Transfer(int source, int target, int amount) {}

    @Override
    public List<String> getSchema() {
        return List.of(
                "CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL DEFAULT 0)",
                "CREATE TABLE postings (transfer_id BIGINT, account_id INT, amount INT NOT NULL, PRIMARY KEY (account_id, transfer_id))",
                Workload.formatInsert("accounts", ACCOUNT_COUNT, id -> id + ", " + INITIAL_BALANCE));
    }

    @Override
    public List<String> getInvariantQueries() {
        return List.of("SELECT id, balance FROM accounts WHERE balance < 0 OR balance <> " + INITIAL_BALANCE
                + " + (SELECT COALESCE(SUM(amount), 0) FROM postings WHERE account_id = accounts.id)");
    }

    @Override
    public List<Column> getAlterableColumns() {
        return List.of(new Column("accounts", "balance"));
    }

    @Override
    public void runOperation(Session session, RandomGenerator random) throws SQLException {
        Isolation isolation = Isolation.chooseLevel(random);
        // READ COMMITTED protects only locking reads.
        String query =
                READ_BALANCE + (isolation == Isolation.READ_COMMITTED || random.nextInt(3) == 0 ? " FOR UPDATE" : "");
        int source = random.nextInt(ACCOUNT_COUNT);
        Transfer transfer = new Transfer(
                source,
                (source + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT,
                random.nextInt(1, INITIAL_BALANCE));
        session.beginTransaction(isolation);
        if (random.nextInt(8) == 0) {
            session.executeSql("SAVEPOINT attempt");
            session.executeSql(DEPOSIT, transfer.amount, source);
            session.executeSql("ROLLBACK TO SAVEPOINT attempt");
        }
        if (random.nextInt(4) == 0) {
            checkTotal(session, isolation);
        } else if (random.nextBoolean()
                ? transferByIncrement(session, transfer)
                : transferByAssignment(session, transfer, query)) {
            long id = session.getOperationId();
            session.executeSql(
                    "INSERT INTO postings VALUES (?, ?, ?), (?, ?, ?)",
                    id,
                    source,
                    -transfer.amount,
                    id,
                    transfer.target,
                    transfer.amount);
            session.expectRow(id, source);
            session.expectRow(id, transfer.target);
        }
        session.commitTransaction();
    }

    @Override
    public void checkHistory(List<Operation> history, SqlConnection connection, Violations violations)
            throws SQLException {
        OutcomeChecker.checkRows(
                history,
                connection
                        .executeSql("SELECT transfer_id, account_id FROM postings")
                        .rows(),
                violations);
    }

    private static void checkTotal(Session session, Isolation isolation) throws SQLException {
        long total = 0;
        if (isolation == Isolation.READ_COMMITTED) {
            total = session.executeSql("SELECT SUM(balance) FROM accounts").getNumber();
        } else {
            for (int id = 0; id < ACCOUNT_COUNT; id++) {
                total += session.executeSql(READ_BALANCE, id).getNumber();
            }
        }
        session.checkAnswer(total == ACCOUNT_COUNT * INITIAL_BALANCE, "the balances total " + total);
    }

    private static boolean transferByIncrement(Session session, Transfer transfer) throws SQLException {
        String sql = "UPDATE accounts SET balance = balance - ? WHERE id = ? AND balance >= ?";
        if (session.executeSql(sql, transfer.amount, transfer.source, transfer.amount)
                        .rowCount()
                == 0) {
            return false;
        }
        session.executeSql(DEPOSIT, transfer.amount, transfer.target);
        return true;
    }

    private static boolean transferByAssignment(Session session, Transfer transfer, String query) throws SQLException {
        long sourceBalance = session.executeSql(query, transfer.source).getNumber();
        if (sourceBalance < transfer.amount) {
            return false;
        }
        long targetBalance = session.executeSql(query, transfer.target).getNumber();
        String sql = "UPDATE accounts SET balance = ? WHERE id = ?";
        session.executeSql(sql, sourceBalance - transfer.amount, transfer.source);
        session.executeSql(sql, targetBalance + transfer.amount, transfer.target);
        return true;
    }
}
