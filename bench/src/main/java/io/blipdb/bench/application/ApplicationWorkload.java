package io.blipdb.bench.application;

import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** The workloads of {@link AbortMeter}. */
public enum ApplicationWorkload {
    /** See {@link TpccTransactions}. */
    TPCC {
        @Override
        void loadData(Terminal loader, int terminalCount) throws SQLException {
            TpccTransactions.loadData(loader, terminalCount);
        }

        @Override
        Transaction chooseTransaction(Terminal terminal, int terminalCount) {
            return new TpccTransactions(terminal, terminalCount).chooseTransaction();
        }

        @Override
        boolean isConsistent(Terminal checker, long commitCount) throws SQLException {
            return TpccTransactions.countViolations(checker) == 0;
        }
    },
    /** Look for an email address through an index on the realm alone, find nothing, and insert it. */
    SIGN_UP {
        @Override
        Transaction chooseTransaction(Terminal terminal, int terminalCount) {
            UUID id = UUID.randomUUID();
            int realm = ThreadLocalRandom.current().nextInt(REALM_COUNT);
            return new Transaction("sign-up", () -> {
                terminal.execute("SELECT id FROM app_user WHERE realm = %d AND email = '%s@example.com'", realm, id);
                terminal.execute("INSERT INTO app_user VALUES ('%s', %d, '%1$s@example.com')", id, realm);
            });
        }

        @Override
        boolean isConsistent(Terminal checker, long commitCount) throws SQLException {
            return checker.queryNumber("SELECT COUNT(*) FROM app_user") == commitCount;
        }
    },
    /** Read the price of one popular product that is in stock, then lock and update a cart. One in ten buys it. */
    POPULAR_ROW {
        @Override
        void loadData(Terminal loader, int terminalCount) throws SQLException {
            loader.execute("INSERT INTO app_product VALUES (1, 1, %d)", INITIAL_STOCK);
            loader.execute("INSERT INTO app_cart SELECT n, 0 FROM app_number WHERE n <= %d", CART_COUNT);
        }

        @Override
        Transaction chooseTransaction(Terminal terminal, int terminalCount) {
            if (ThreadLocalRandom.current().nextInt(10) == 0) {
                return new Transaction(
                        "purchase", () -> terminal.execute("UPDATE app_product SET stock = stock - 1 WHERE id = 1"));
            }
            int cart = 1 + ThreadLocalRandom.current().nextInt(CART_COUNT);
            return new Transaction("add to cart", () -> {
                long price = terminal.queryNumber("SELECT price FROM app_product WHERE id = 1 AND stock > 0");
                long total = terminal.queryNumber("SELECT total FROM app_cart WHERE id = %d FOR UPDATE", cart);
                terminal.execute("UPDATE app_cart SET total = %d WHERE id = %d", total + price, cart);
            });
        }

        @Override
        boolean isConsistent(Terminal checker, long commitCount) throws SQLException {
            return checker.queryNumber(
                            "SELECT SUM(total) + %d - (SELECT stock FROM app_product) FROM app_cart", INITIAL_STOCK)
                    == commitCount;
        }
    };

    /** The statements between BEGIN and COMMIT. */
    interface Body {
        void execute() throws SQLException;
    }

    record Transaction(String name, Body body) {}

    private static final int REALM_COUNT = 50;
    private static final int CART_COUNT = 1000;
    private static final long INITIAL_STOCK = 1_000_000_000;

    void loadData(Terminal loader, int terminalCount) throws SQLException {}

    abstract Transaction chooseTransaction(Terminal terminal, int terminalCount);

    abstract boolean isConsistent(Terminal checker, long commitCount) throws SQLException;
}
