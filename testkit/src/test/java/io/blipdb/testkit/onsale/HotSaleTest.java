package io.blipdb.testkit.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.bench.client.Target;
import io.blipdb.bench.contention.HotSale;
import io.blipdb.bench.contention.HotSaleResult;
import io.blipdb.bench.contention.SalePattern;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.testkit.fault.BlipDbLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Every pattern of {@code bench hot-event} sells exactly its stock, and its checks notice wrong answers. */
class HotSaleTest {
    private static final int STOCK = 201;
    private static final int CONNECTIONS_PER_NODE = 12;

    private static LocalCluster cluster;
    private static Target target;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.create(directory, 3);
        cluster.start();
        target = BlipDbLauncher.describeCluster(cluster).target();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(SalePattern.class)
    void sellsExactlyTheStock(SalePattern pattern) throws Exception {
        var sale = new HotSale(target, pattern, STOCK, null);
        sale.loadData();

        HotSaleResult result = runSale(sale);

        assertThat(result.violations()).isEmpty();
        assertThat(result.soldCount()).isEqualTo(STOCK);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SEATS_THEN_INSERT   | DELETE FROM hot_seats WHERE id > 10           | a buyer found no unit
            COUNTER_THEN_INSERT | UPDATE hot_events SET remaining = 202         | 202 units were sold
            COUNTER_THEN_RELOAD | UPDATE hot_events SET remaining = 200         | unit 201 was sold
            LOAD_THEN_COUNTER   | UPDATE hot_events SET remaining = 202         | remaining is 202
            GENERAL_ADMISSION   | INSERT INTO hot_orders VALUES (-1, 1)         | FROM hot_orders returned 202
            BEST_AVAILABLE      | INSERT INTO hot_seats VALUES (0, 1, 'sold', 7) | seat 0 has buyer 7
            """)
    void reportsDataThatContradictsTheStock(SalePattern pattern, String change, String expectedViolation)
            throws Exception {
        var sale = new HotSale(target, pattern, STOCK, null);
        sale.loadData();
        try (Connection connection = target.openConnection(0);
                Statement statement = connection.createStatement()) {
            statement.execute(change);
        }

        assertThat(runSale(sale).violations()).anyMatch(violation -> violation.contains(expectedViolation));
    }

    private static HotSaleResult runSale(HotSale sale) throws Exception {
        return sale.runSale(CONNECTIONS_PER_NODE, Duration.ZERO, Duration.ofMinutes(2));
    }
}
