package io.blipdb.testkit.client;

import org.junit.jupiter.api.Tag;

@Tag(SharedCluster.ROUTED_TAG)
class RoutedCommandLineClientTest extends CommandLineClientTest {
    RoutedCommandLineClientTest(ClientDatabase database) {
        super(database);
    }
}
