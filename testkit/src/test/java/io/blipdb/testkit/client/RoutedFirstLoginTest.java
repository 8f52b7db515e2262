package io.blipdb.testkit.client;

import org.junit.jupiter.api.Tag;

@Tag(SharedCluster.ROUTED_TAG)
class RoutedFirstLoginTest extends FirstLoginTest {
    RoutedFirstLoginTest(ClientDatabase database) {
        super(database);
    }
}
