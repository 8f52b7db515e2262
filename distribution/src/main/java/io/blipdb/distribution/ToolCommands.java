package io.blipdb.distribution;

import io.blipdb.bench.BenchCommand;
import io.blipdb.testkit.comparison.CompareCommand;
import io.blipdb.testkit.demo.DemoCommand;
import io.blipdb.testkit.fault.command.EmulateCommand;
import io.blipdb.testkit.fault.command.FaultsCommand;
import io.blipdb.testkit.history.CheckCommand;
import io.blipdb.testkit.simulation.SimulateCommand;
import java.util.List;
import picocli.CommandLine;

/** The commands that test and measure a cluster. A node or router never loads this class. */
final class ToolCommands {
    private ToolCommands() {}

    static void addSubcommands(CommandLine rootCommand) {
        List.of(
                        DemoCommand.class,
                        BenchCommand.class,
                        EmulateCommand.class,
                        FaultsCommand.class,
                        CheckCommand.class,
                        CompareCommand.class,
                        SimulateCommand.class)
                .forEach(rootCommand::addSubcommand);
    }
}
