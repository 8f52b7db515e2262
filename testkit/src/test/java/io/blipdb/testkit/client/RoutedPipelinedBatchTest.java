package io.blipdb.testkit.client;

import org.junit.jupiter.api.Tag;

@Tag(SharedCluster.ROUTED_TAG)
class RoutedPipelinedBatchTest extends PipelinedBatchTest {}
