package io.blipdb.server.command;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --output-dir} option of the commands that change a generated cluster. */
final class OutputDirectoryOption {
    @Option(
            names = "--output-dir",
            required = true,
            paramLabel = "DIR",
            description = "The output directory of `config generate`.")
    Path directory = Path.of("");
}
