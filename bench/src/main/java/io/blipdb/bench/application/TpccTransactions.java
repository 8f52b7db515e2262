package io.blipdb.bench.application;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The five transactions of TPC-C with their mix, key distributions and ten terminals a warehouse. It is not a compliant
 * run: there is no think time, no filler column and no requested rollback, and a district starts with 300 orders.
 */
final class TpccTransactions {
    private static final int TERMINALS_PER_WAREHOUSE = 10;
    private static final int DISTRICT_COUNT = 10;
    private static final int CUSTOMER_COUNT = 3000;
    private static final int ITEM_COUNT = 100_000;
    private static final int INITIAL_ORDER_COUNT = 300;

    private final Terminal terminal;
    private final int warehouseCount;
    private final int warehouse;
    private final int district = pickUniformly(1, DISTRICT_COUNT);

    TpccTransactions(Terminal terminal, int terminalCount) {
        this.terminal = terminal;
        warehouseCount = getWarehouseCount(terminalCount);
        // Adjacent terminals use different nodes, so each warehouse is written from all of them.
        warehouse = 1 + terminal.index() / TERMINALS_PER_WAREHOUSE;
    }

    static void loadData(Terminal loader, int terminalCount) throws SQLException {
        loader.execute("INSERT INTO tpcc_item SELECT n, CONCAT('item', n), 1 + MOD(n, 100) FROM app_number");
        for (int w = 1; w <= getWarehouseCount(terminalCount); w++) {
            loader.execute("INSERT INTO tpcc_warehouse VALUES (%d, 'warehouse', 0.1, 0)", w);
            loader.execute("INSERT INTO tpcc_stock SELECT %d, n, 10 + MOD(n, 91), 0, 0 FROM app_number", w);
            for (int d = 1; d <= DISTRICT_COUNT; d++) {
                loader.execute(
                        "INSERT INTO tpcc_district VALUES (%d, %d, 'district', 0.1, 0, %d)",
                        w, d, INITIAL_ORDER_COUNT + 1);
                loader.execute(
                        "INSERT INTO tpcc_customer SELECT %d, %d, n, MOD(n, 1000), 0.1, 0, 0, 0 FROM app_number WHERE n <= %d",
                        w, d, CUSTOMER_COUNT);
                loader.execute(
                        "INSERT INTO tpcc_order SELECT %d, %d, n, n, NOW(), NULL, 10 FROM app_number WHERE n <= %d",
                        w, d, INITIAL_ORDER_COUNT);
            }
            loader.execute("INSERT INTO tpcc_new_order SELECT w, d, o FROM tpcc_order WHERE w = %d", w);
            loader.execute("""
                    INSERT INTO tpcc_order_line SELECT w, d, o, n, o * n, w, NULL, 5, 10
                    FROM tpcc_order JOIN app_number ON n <= 10 WHERE w = %d""", w);
        }
    }

    /** Returns the number of violations of consistency conditions 1 to 4, which a lost update would cause. */
    static long countViolations(Terminal checker) throws SQLException {
        return checker.queryNumber("""
                SELECT COUNT(*) FROM tpcc_district t
                WHERE (SELECT ytd FROM tpcc_warehouse WHERE w = t.w) <> (SELECT SUM(ytd) FROM tpcc_district WHERE w = t.w)
                    OR next_o - 1 <> (SELECT COUNT(*) FROM tpcc_order WHERE w = t.w AND d = t.d)
                    OR (SELECT next_o - MIN(o) - COUNT(*) FROM tpcc_new_order WHERE w = t.w AND d = t.d) <> 0
                    OR (SELECT SUM(line_count) FROM tpcc_order WHERE w = t.w AND d = t.d)
                        <> (SELECT COUNT(*) FROM tpcc_order_line WHERE w = t.w AND d = t.d)""");
    }

    ApplicationWorkload.Transaction chooseTransaction() {
        int percentile = pickUniformly(1, 100);
        if (percentile <= 45) {
            return new ApplicationWorkload.Transaction("new order", this::enterOrder);
        } else if (percentile <= 88) {
            return new ApplicationWorkload.Transaction("payment", this::enterPayment);
        } else if (percentile <= 92) {
            return new ApplicationWorkload.Transaction("order status", this::readOrderStatus);
        } else if (percentile <= 96) {
            return new ApplicationWorkload.Transaction("delivery", this::deliverOrders);
        }
        return new ApplicationWorkload.Transaction("stock level", this::readStockLevel);
    }

    private void enterOrder() throws SQLException {
        int customer = pickSkewed(1023, 1, CUSTOMER_COUNT);
        int[] items = IntStream.range(0, pickUniformly(5, 15))
                .map(_ -> pickSkewed(8191, 1, ITEM_COUNT))
                .sorted()
                .toArray();
        terminal.execute("SELECT discount, last FROM tpcc_customer WHERE %s AND c = %d", matchDistrict(), customer);
        terminal.execute("SELECT tax FROM tpcc_warehouse WHERE w = %d", warehouse);
        long order = terminal.queryNumber("SELECT next_o, tax FROM tpcc_district WHERE %s FOR UPDATE", matchDistrict());
        terminal.execute("UPDATE tpcc_district SET next_o = next_o + 1 WHERE %s", matchDistrict());
        terminal.execute(
                "INSERT INTO tpcc_order VALUES (%d, %d, %d, %d, NOW(), NULL, %d)",
                warehouse, district, order, customer, items.length);
        terminal.execute("INSERT INTO tpcc_new_order VALUES (%d, %d, %d)", warehouse, district, order);
        for (int line = 0; line < items.length; line++) {
            int supplier = pickWarehouse(1);
            int quantity = pickUniformly(1, 10);
            long price = terminal.queryNumber("SELECT price, name FROM tpcc_item WHERE i = %d", items[line]);
            long stock = terminal.queryNumber(
                    "SELECT quantity FROM tpcc_stock WHERE w = %d AND i = %d FOR UPDATE", supplier, items[line]);
            terminal.execute(
                    "UPDATE tpcc_stock SET quantity = %d, ytd = ytd + %d, order_count = order_count + 1 WHERE w = %d AND i = %d",
                    stock - quantity + (stock - quantity < 10 ? 91 : 0), quantity, supplier, items[line]);
            terminal.execute(
                    "INSERT INTO tpcc_order_line VALUES (%d, %d, %d, %d, %d, %d, NULL, %d, %d)",
                    warehouse, district, order, line + 1, items[line], supplier, quantity, quantity * price);
        }
    }

    private void enterPayment() throws SQLException {
        int amount = pickUniformly(1, 5000);
        terminal.execute("UPDATE tpcc_warehouse SET ytd = ytd + %d WHERE w = %d", amount, warehouse);
        terminal.execute("SELECT name FROM tpcc_warehouse WHERE w = %d", warehouse);
        terminal.execute("UPDATE tpcc_district SET ytd = ytd + %d WHERE %s", amount, matchDistrict());
        terminal.execute("SELECT name FROM tpcc_district WHERE %s", matchDistrict());
        String home = matchDistrict(pickWarehouse(15), district);
        long customer = findCustomer(home);
        long balance = terminal.queryNumber(
                "SELECT balance, payment_count FROM tpcc_customer WHERE %s AND c = %d", home, customer);
        terminal.execute(
                "UPDATE tpcc_customer SET balance = %d, payment_count = payment_count + 1 WHERE %s AND c = %d",
                balance - amount, home, customer);
        terminal.execute(
                "INSERT INTO tpcc_history VALUES (%d, %d, %d, NOW(), %d)", warehouse, district, customer, amount);
    }

    private void readOrderStatus() throws SQLException {
        long customer = findCustomer(matchDistrict());
        terminal.execute("SELECT balance, last FROM tpcc_customer WHERE %s AND c = %d", matchDistrict(), customer);
        long order = terminal.queryNumber(
                "SELECT o, carrier, created FROM tpcc_order WHERE %s AND c = %d ORDER BY o DESC LIMIT 1",
                matchDistrict(), customer);
        terminal.execute("SELECT * FROM tpcc_order_line WHERE %s AND o = %d", matchDistrict(), order);
    }

    private void deliverOrders() throws SQLException {
        for (int d = 1; d <= DISTRICT_COUNT; d++) {
            String match = matchDistrict(warehouse, d);
            long order = terminal.queryNumber("SELECT o FROM tpcc_new_order WHERE %s ORDER BY o LIMIT 1", match);
            if (terminal.execute("DELETE FROM tpcc_new_order WHERE %s AND o = %d", match, order) == 1) {
                long customer = terminal.queryNumber("SELECT c FROM tpcc_order WHERE %s AND o = %d", match, order);
                terminal.execute("UPDATE tpcc_order SET carrier = 1 WHERE %s AND o = %d", match, order);
                terminal.execute("UPDATE tpcc_order_line SET delivered = NOW() WHERE %s AND o = %d", match, order);
                long total = terminal.queryNumber(
                        "SELECT SUM(amount) FROM tpcc_order_line WHERE %s AND o = %d", match, order);
                terminal.execute(
                        "UPDATE tpcc_customer SET balance = balance + %d, delivery_count = delivery_count + 1 WHERE %s AND c = %d",
                        total, match, customer);
            }
        }
    }

    private void readStockLevel() throws SQLException {
        long nextOrder = terminal.queryNumber("SELECT next_o FROM tpcc_district WHERE %s", matchDistrict());
        terminal.execute("""
                SELECT COUNT(DISTINCT i) FROM tpcc_order_line JOIN tpcc_stock s USING (w, i)
                WHERE %s AND o >= %d AND s.quantity < %d""", matchDistrict(), nextOrder - 20, pickUniformly(10, 20));
    }

    private long findCustomer(String match) throws SQLException {
        if (pickUniformly(1, 100) > 60) {
            return pickSkewed(1023, 1, CUSTOMER_COUNT);
        }
        List<Long> customers = terminal.queryNumbers(
                "SELECT c, balance FROM tpcc_customer WHERE %s AND last = '%d' ORDER BY c",
                match, pickSkewed(255, 0, 999));
        return customers.get(customers.size() / 2);
    }

    private int pickWarehouse(int remotePercent) {
        return pickUniformly(1, 100) <= remotePercent ? pickUniformly(1, warehouseCount) : warehouse;
    }

    private String matchDistrict() {
        return matchDistrict(warehouse, district);
    }

    private static String matchDistrict(int warehouse, int district) {
        return "w = " + warehouse + " AND d = " + district;
    }

    private static int getWarehouseCount(int terminalCount) {
        return Math.ceilDiv(terminalCount, TERMINALS_PER_WAREHOUSE);
    }

    /** The specification's NURand. */
    private static int pickSkewed(int mask, int minimum, int maximum) {
        return (pickUniformly(0, mask) | pickUniformly(minimum, maximum)) % (maximum - minimum + 1) + minimum;
    }

    private static int pickUniformly(int minimum, int maximum) {
        return ThreadLocalRandom.current().nextInt(minimum, maximum + 1);
    }
}
