package io.blipdb.bench.contention;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.blipdb.bench.client.Queries;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the buyers of one sale were told. It finds answers that contradict each other or the stored rows. Thread-safe. */
final class SaleLedger {
    private static final int MAX_VIOLATION_COUNT = 5;

    private final SalePattern pattern;
    private final int stock;
    private final int connectionCount;
    private final Map<Long, Long> buyerIdsByUnitNumber = new HashMap<>();
    private final Multiset<String> insertedTables = HashMultiset.create();
    private final List<String> violations = new ArrayList<>();
    private long soldCount;
    private long decrementCount;

    SaleLedger(SalePattern pattern, int stock, int connectionCount) {
        this.pattern = pattern;
        this.stock = stock;
        this.connectionCount = connectionCount;
    }

    int getStock() {
        return stock;
    }

    /** Returns the units of the acknowledged sales. */
    synchronized long getSoldCount() {
        return soldCount;
    }

    /** Records an acknowledged commit. A sale without {@code unitNumbers} has taken one unit. */
    synchronized void recordSale(long buyerId, List<Long> unitNumbers, boolean hasDecremented, List<String> tables) {
        for (long unitNumber : unitNumbers) {
            Long otherId = buyerIdsByUnitNumber.put(unitNumber, buyerId);
            if (otherId != null) {
                recordViolation("unit %s was sold to buyers %s and %s".formatted(unitNumber, otherId, buyerId));
            }
        }
        soldCount += Math.max(1, unitNumbers.size());
        decrementCount += hasDecremented ? 1 : 0;
        insertedTables.addAll(tables);
    }

    /** The answer is wrong unless the open transactions may hold all units that are not known to be sold. */
    synchronized void recordSoldOut() {
        if (soldCount + (long) connectionCount * pattern.getUnitsPerSale() < stock) {
            recordViolation("a buyer found no unit after only %s of %s were sold".formatted(soldCount, stock));
        }
    }

    synchronized void recordViolation(String description) {
        if (violations.size() < MAX_VIOLATION_COUNT) {
            violations.add(description);
        }
    }

    synchronized List<String> getViolations() {
        return List.copyOf(violations);
    }

    /** Follows the last sale. */
    synchronized void verifyAnswers(boolean isSoldOut) {
        if (isSoldOut ? soldCount != stock : soldCount > stock) {
            recordViolation("%s units were sold of a stock of %s".formatted(soldCount, stock));
        }
        long maxUnitNumber = pattern.hasSeatRows() ? stock : soldCount;
        buyerIdsByUnitNumber.keySet().stream()
                .filter(unitNumber -> unitNumber < 1 || unitNumber > maxUnitNumber)
                .forEach(unitNumber ->
                        recordViolation("unit %s was sold, expected 1 to %s".formatted(unitNumber, maxUnitNumber)));
    }

    /** Compares the rows on the node of {@code statement} with the acknowledged sales. */
    synchronized void verifyRows(Statement statement) throws SQLException {
        verifyNumber(statement, "SELECT remaining FROM hot_events", stock - decrementCount);
        for (String table : List.of(Buyer.ORDER_TABLE, Buyer.BOOKING_TABLE, Buyer.PAYMENT_TABLE)) {
            verifyNumber(statement, "SELECT COUNT(*) FROM " + table, insertedTables.count(table));
        }
        verifyNumber(
                statement,
                "SELECT COUNT(*) FROM hot_seats WHERE status = 'sold'",
                pattern.hasSeatRows() ? soldCount : 0);
        try (ResultSet seats = statement.executeQuery("SELECT id, buyer_id FROM hot_seats WHERE status = 'sold'")) {
            while (seats.next()) {
                Long expectedId = buyerIdsByUnitNumber.get(seats.getLong(1));
                if (expectedId == null || expectedId != seats.getLong(2)) {
                    recordViolation("seat %s has buyer %s, expected %s"
                            .formatted(seats.getLong(1), seats.getLong(2), expectedId));
                }
            }
        }
    }

    private void verifyNumber(Statement statement, String query, long expected) throws SQLException {
        long actual = Queries.queryNumber(statement, query);
        if (actual != expected) {
            recordViolation("%s returned %s, expected %s".formatted(query, actual, expected));
        }
    }
}
