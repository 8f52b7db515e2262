package io.blipdb.server.command;

import io.blipdb.server.config.ConfigGenerator;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.MemberSpecification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code blipdb config}. */
@Command(name = "config", description = "Create the configuration of a cluster.")
public final class ConfigCommand {
    @Command(
            name = "generate",
            description = {
                "Write DIR/NAME/blipdb.toml and its credentials for each member.",
                "The root password comes from BLIPDB_ROOT_PASSWORD, or is generated and shown."
            })
    void generateConfig(
            @Option(
                            names = "--output-dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "Where to write the members' directories.")
                    Path outputDirectory,
            @Option(
                            names = "--member",
                            required = true,
                            paramLabel = MemberSpecification.SYNTAX,
                            description = MemberSpecification.DESCRIPTION)
                    List<String> specifications)
            throws IOException {
        List<MemberConfig> members = new ArrayList<>();
        for (String specification : specifications) {
            members.add(MemberSpecification.parseMember(members.size(), specification));
        }
        RootPassword password = RootPassword.readOrGenerate();
        ConfigGenerator.generateCluster(outputDirectory, members, password.value(), Map.of());
        password.printIfGenerated();
        System.out.println(
                "Copy each directory to its host and start it within a day. The cluster forms once all members run.");
        TextTable table = new TextTable("HOST", "COMMAND");
        for (MemberConfig member : members) {
            table.addRow(
                    member.host(),
                    "blipdb node start --config " + ConfigGenerator.getConfigFile(outputDirectory, member.name()));
        }
        table.printRows();
    }

    @Command(name = "add-member", description = "Write the directory of one more member of a generated cluster.")
    void generateMember(@Mixin OutputDirectoryOption output, @Mixin MemberOption option) throws IOException {
        MemberConfig member =
                ConfigGenerator.generateMember(output.directory, option.specification, option.replacedName);
        System.out.printf(
                "Copy the new directory to %s and start it:%n  blipdb node start --config %s%n",
                member.host(), ConfigGenerator.getConfigFile(output.directory, member.name()));
        System.out.printf(
                "Then, on any current member:%n  blipdb member add --config FILE --id %d --member %s%s%n",
                member.id(),
                option.specification,
                option.replacedName == null ? "" : " --replace " + option.replacedName);
    }
}
