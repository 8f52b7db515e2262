package io.blipdb.server.command;

import io.blipdb.server.admin.ControlClient;
import io.blipdb.server.config.ConfigReader;
import io.blipdb.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option, which names the node that a command acts on. */
final class ConfigOption {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The blipdb.toml of a node on this machine.")
    Path file = Path.of(NodeConfig.FILE_NAME);

    NodeConfig readConfig() throws IOException {
        return ConfigReader.readConfig(file);
    }

    ControlClient connectToNode() throws IOException {
        return new ControlClient(readConfig());
    }
}
