package io.blipdb.testkit.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the statements of a few transactions, which leave none open. */
final class Program {
    static final int ACCOUNT_COUNT = 3;

    /** Each execution adds 1 to the row whose id is {@code @effect}. */
    static final String PREPARED_INSERT = formatInsert("@effect");

    static final String SCHEMA = """
            CREATE DATABASE test; USE test;
            CREATE TABLE effect (id INT PRIMARY KEY, execution_count INT);
            CREATE TABLE account (id INT PRIMARY KEY, balance INT);
            CREATE TABLE entry (id BIGINT AUTO_INCREMENT PRIMARY KEY, effect_id INT, account_id INT, KEY (effect_id),
              FOREIGN KEY (account_id) REFERENCES account (id)) AUTO_INCREMENT 1000;
            INSERT INTO account VALUES (0, 0), (1, 0), (2, 0)""";

    static final String PROCEDURE = """
CREATE PROCEDURE test.deposit(row_id INT, account_id INT) BEGIN
  DECLARE old_balance INT;
  START TRANSACTION;
  SELECT balance INTO old_balance FROM account WHERE id = account_id FOR UPDATE;
  UPDATE account SET balance = old_balance + 1 WHERE id = account_id;
  INSERT INTO entry (effect_id, account_id) VALUES (row_id, account_id);
  COMMIT;
END""";

    enum Kind {
        QUERY,
        /** Returns the session's counter, after adding 1 to it. */
        COUNTER_QUERY,
        /** Sent as a request of its own, like {@link #PING}. */
        PREPARED_EXECUTION,
        PING,
        /** A statement of a transaction that writes nothing, which must not fail while its node keeps its snapshot. */
        SNAPSHOT_QUERY
    }

    /** What one transaction writes: a row of {@code effect} or {@code entry} for each id, and 1 to the balances for each deposit. */
    record Effect(List<Integer> rowIds, int depositCount) {
        static final Effect NONE = new Effect(List.of(), 0);
    }

    /** {@code committed} is what the statement commits if it succeeds. */
    record Step(Kind kind, String sql, Effect committed) {}

    private final RandomGenerator random;
    private final boolean callsProcedure;
    private int lastRowId;

    /** With {@code callsProcedure}, most steps call {@link #PROCEDURE} for one account. */
    Program(RandomGenerator random, boolean callsProcedure) {
        this.callsProcedure = callsProcedure;
        this.random = random;
    }

    List<Step> generateSteps() {
        if (callsProcedure && random.nextInt(20) > 0) {
            int rowId = ++lastRowId;
            return List.of(new Step(Kind.QUERY, "CALL deposit(" + rowId + ", 0)", new Effect(List.of(rowId), 1)));
        }
        List<Step> steps = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            switch (random.nextInt(7)) {
                case 0 -> steps.add(createInsert(steps, true));
                case 1 -> steps.add(new Step(Kind.QUERY, formatDeposit(chooseAccount()), new Effect(List.of(), 1)));
                case 2 -> steps.add(createCounterQuery());
                case 3 -> addReadOnlyTransaction(steps);
                default -> addTransaction(steps);
            }
        }
        return steps;
    }

    private void addReadOnlyTransaction(List<Step> steps) {
        addQuery(steps, "BEGIN");
        for (int count = random.nextInt(2, 6); count > 0; count--) {
            steps.add(new Step(Kind.SNAPSHOT_QUERY, "SELECT balance FROM account WHERE id = 0", Effect.NONE));
        }
        steps.add(new Step(Kind.SNAPSHOT_QUERY, "COMMIT", Effect.NONE));
    }

    private void addTransaction(List<Step> steps) {
        boolean usesBegin = random.nextBoolean();
        addQuery(steps, usesBegin ? "BEGIN" : "SET autocommit = 0");
        List<Integer> rowIds = new ArrayList<>();
        int depositCount = 0;
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            switch (random.nextInt(9)) {
                case 0 -> {
                    addQuery(steps, formatDeposit(chooseAccount()));
                    depositCount++;
                }
                case 1 -> {
                    // A lost update shows in the sum of the balances.
                    int account = chooseAccount();
                    addQuery(
                            steps,
                            "SELECT @balance := balance FROM account WHERE id = " + account
                                    + (random.nextBoolean() ? " FOR UPDATE" : ""));
                    addQuery(steps, "UPDATE account SET balance = @balance + 1 WHERE id = " + account);
                    depositCount++;
                }
                case 2 -> steps.add(new Step(Kind.PING, "", Effect.NONE));
                case 3 -> steps.add(createCounterQuery());
                case 4 -> addQuery(steps, "SELECT SUM(balance) FROM account");
                case 5, 6 -> {
                    // All its locks are weak.
                    rowIds.add(++lastRowId);
                    addQuery(
                            steps,
                            "INSERT INTO entry (effect_id, account_id) VALUES (%d, %d)"
                                    .formatted(lastRowId, chooseAccount()));
                }
                default -> {
                    steps.add(createInsert(steps, false));
                    rowIds.add(lastRowId);
                }
            }
        }
        var effect = new Effect(rowIds, depositCount);
        switch (random.nextInt(5)) {
            case 0 -> addQuery(steps, "ROLLBACK");
            case 1 -> {
                steps.add(new Step(Kind.QUERY, usesBegin ? "BEGIN" : "SET autocommit = 1", effect));
                addQuery(steps, "ROLLBACK");
            }
            default -> steps.add(new Step(Kind.QUERY, "COMMIT", effect));
        }
        if (!usesBegin) {
            addQuery(steps, "SET autocommit = 1");
        }
    }

    /** May first add to {@code steps} the statement that the result depends on. */
    private Step createInsert(List<Step> steps, boolean isAutocommit) {
        int rowId = ++lastRowId;
        Effect committed = isAutocommit ? new Effect(List.of(rowId), 0) : Effect.NONE;
        if (random.nextInt(3) > 0) {
            return new Step(Kind.QUERY, formatInsert(Integer.toString(rowId)), committed);
        }
        addQuery(steps, "SET @effect = " + rowId);
        return new Step(Kind.PREPARED_EXECUTION, PREPARED_INSERT, committed);
    }

    private int chooseAccount() {
        return random.nextInt(ACCOUNT_COUNT);
    }

    private static Step createCounterQuery() {
        return new Step(Kind.COUNTER_QUERY, "SELECT CONCAT('counter ', @counter := @counter + 1)", Effect.NONE);
    }

    private static void addQuery(List<Step> steps, String sql) {
        steps.add(new Step(Kind.QUERY, sql, Effect.NONE));
    }

    private static String formatDeposit(int account) {
        return "UPDATE account SET balance = balance + 1 WHERE id = " + account;
    }

    private static String formatInsert(String rowId) {
        return "INSERT INTO effect VALUES (" + rowId
                + ", 1) ON DUPLICATE KEY UPDATE execution_count = execution_count + 1";
    }
}
