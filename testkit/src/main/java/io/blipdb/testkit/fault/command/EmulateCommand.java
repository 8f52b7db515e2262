package io.blipdb.testkit.fault.command;

import com.google.common.base.Joiner;
import io.blipdb.testkit.fault.ClusterOptions;
import io.blipdb.testkit.fault.ClusterUnderTest;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code emulate} command. */
@Command(
        name = "emulate",
        sortOptions = false,
        description =
                "Runs a command, such as `blipdb bench`, beside a temporary cluster whose nodes have their own cores and network. It gets BLIPDB_ENDPOINTS and BLIPDB_ROOT_PASSWORD. Needs root and iproute2.")
public final class EmulateCommand implements Callable<Integer> {
    private static final int CLIENT_CORE_PERCENT = 35;

    @Mixin
    private ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description = "Receives the logs; the nodes' data is here while they run (default: ${DEFAULT-VALUE}).")
    private Path outputDirectory = Path.of("build", "emulate");

    @Parameters(arity = "1..*", paramLabel = "COMMAND", description = "The command and its arguments, after --.")
    private List<String> command = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterUnderTest.Launcher launcher = clusterOptions.createLauncher(outputDirectory.resolve("logs"));
        try (TestHosts hosts = new TestHosts(clusterOptions.getNodeCount(), outputDirectory, CLIENT_CORE_PERCENT)) {
            ClusterUnderTest cluster = launcher.startCluster(hosts, false);
            hosts.pinLoadGenerator();
            ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
            builder.environment()
                    .put(
                            "BLIPDB_ENDPOINTS",
                            Joiner.on(',').join(cluster.clientTarget().endpoints()));
            builder.environment().put("BLIPDB_ROOT_PASSWORD", cluster.target().password());
            Process process = builder.start();
            hosts.registerTeardown(process::destroy);
            return process.waitFor();
        }
    }
}
