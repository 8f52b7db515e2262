package io.blipdb.testkit.client;

import org.junit.jupiter.api.Tag;

@Tag(SharedCluster.ROUTED_TAG)
class RoutedJdbcDriverTest extends JdbcDriverTest {
    RoutedJdbcDriverTest(String driver, String properties, ClientDatabase database) throws Exception {
        super(driver, properties, database);
    }
}
