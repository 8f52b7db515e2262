package io.blipdb.testkit.operations;

import static io.blipdb.testkit.operations.ReplicationScenarios.ALTER_COUNT;
import static io.blipdb.testkit.operations.ReplicationScenarios.SEED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.blipdb.testkit.operations.ReplicationScenarios.Scenario;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Generated statements on a followed server give equal tables, or a stop at the ALTER TABLE that cannot be reproduced. */
class SourceEqualityTest {
    /** Error 1105 is an unexpected exception, which names no cause. */
    private static final Pattern ALTER_STOP =
            Pattern.compile("(?!1105)\\d+: .* \\(ALTER TABLE .*\\): .+", Pattern.DOTALL);

    @ParameterizedTest
    @EnumSource
    void tablesAreEqualOrReplicationStopsAtTheCause(Product product, @TempDir Path directory) throws Exception {
        var generator = new ReplicationScenarios(product, SEED);
        List<String> failures = new ArrayList<>();
        int alterStopCount = 0;
        try (var followed = new FollowedSource(product, directory, "UTC");
                Connection source = followed.getSource().openConnection();
                Connection replica = Operator.openConnection(followed.getNode())) {
            Operator.executeScript(source, "CREATE DATABASE shop; USE shop");
            Map<Scenario, List<String>> endPositions = new LinkedHashMap<>();
            for (Scenario scenario :
                    Iterables.concat(generator.createRowScenarios(), generator.createAlterScenarios(ALTER_COUNT))) {
                scenario.executeUnlessRefused(source);
                endPositions.put(scenario, followed.getSource().readLogEnd());
            }
            for (Map.Entry<Scenario, List<String>> entry : endPositions.entrySet()) {
                Scenario scenario = entry.getKey();
                String error = followed.waitForPosition(entry.getValue());
                if (!error.isEmpty()) {
                    followed.startAt(entry.getValue());
                }
                if (scenario.altersTable() && ALTER_STOP.matcher(error).matches()) {
                    alterStopCount++;
                    continue;
                }
                scenario.findFailure(
                                error,
                                TableContents.readTable(source, "shop", scenario.tableName()),
                                TableContents.readTable(replica, "shop", scenario.tableName()))
                        .ifPresent(failures::add);
            }
        }

        assertThat(String.join("\n", failures)).as("%s, seed %d", product, SEED).isEmpty();
        assertThat(alterStopCount).as("stops at ALTER TABLE").isLessThan(ALTER_COUNT / 2);
    }
}
