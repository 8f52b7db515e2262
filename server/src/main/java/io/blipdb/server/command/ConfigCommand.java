package io.blipdb.server.command;

import com.google.common.net.HostAndPort;
import io.blipdb.group.Learner;
import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.ConfigGenerator;
import io.blipdb.server.config.LearnerGenerator;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.MemberSpecification;
import io.blipdb.server.config.RouterConfig;
import io.blipdb.server.config.RouterConfigGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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

    @Command(
            name = "add-replica",
            description =
                    "Write the directory of a replica, which serves clients and has no vote. No node has to restart.")
    void generateReplica(
            @Mixin OutputDirectoryOption output,
            @Option(
                            names = "--member",
                            required = true,
                            paramLabel = MemberSpecification.REPLICA_SYNTAX,
                            description = MemberSpecification.DESCRIPTION)
                    String specification)
            throws IOException {
        generateLearner(output.directory, LearnerRole.REPLICA, specification);
    }

    @Command(
            name = "add-standby",
            description = "Write the directory of a standby, a copy that serves nothing until it is promoted.")
    void generateStandby(
            @Mixin OutputDirectoryOption output,
            @Option(
                            names = "--member",
                            required = true,
                            paramLabel = MemberSpecification.STANDBY_SYNTAX,
                            description = MemberSpecification.DESCRIPTION)
                    String specification)
            throws IOException {
        generateLearner(output.directory, LearnerRole.STANDBY, specification);
    }

    @Command(
            name = "remove-replica",
            aliases = "remove-standby",
            description = "Free the id of a replica or standby after `member remove`.")
    void forgetLearner(@Mixin OutputDirectoryOption output, @Parameters(paramLabel = "NAME") String name)
            throws IOException {
        LearnerGenerator.forgetLearner(output.directory, name);
        System.out.printf("The id of %s is free. Delete its directory before you reuse its name.%n", name);
    }

    @Command(
            name = "promote-standbys",
            description = "Record that the standbys were promoted, so that later directories are for the new cluster.")
    void recordPromotion(@Mixin OutputDirectoryOption output) throws IOException {
        System.out.printf(
                "The members are now %s. Generate new routers, replicas and standbys for them.%n",
                LearnerGenerator.recordPromotion(output.directory));
    }

    @Command(
            name = "add-router",
            description = "Write DIR/NAME/router.toml and its credentials. No node has to restart.")
    void generateRouter(
            @Mixin OutputDirectoryOption output,
            @Option(names = "--name", required = true, paramLabel = "NAME", description = "The router's name.")
                    String name,
            @Option(
                            names = "--zone",
                            paramLabel = "ZONE",
                            defaultValue = MemberConfig.DEFAULT_ZONE,
                            description = "The zone whose nodes it prefers.")
                    String zone,
            @Option(
                            names = "--listen",
                            paramLabel = "HOST:PORT",
                            defaultValue = RouterConfig.DEFAULT_LISTEN_ADDRESS,
                            description = "Where clients connect. Default: ${DEFAULT-VALUE}.")
                    String listen,
            @Option(
                            names = "--admin-listen",
                            paramLabel = "HOST:PORT",
                            description = "Where /ready and /metrics are served. Default: 1000 ports above --listen.")
                    @Nullable
                    String adminListen,
            @Option(
                            names = "--pool",
                            paramLabel = "POOL=HOST:PORT",
                            description = "A further port, whose sessions run on the replicas of that pool.")
                    @Nullable
                    Map<String, String> pools)
            throws IOException {
        HostAndPort listenAddress = RouterConfig.parseAddress("--listen", listen);
        HostAndPort adminAddress = adminListen == null
                ? RouterConfigGenerator.getDefaultAdminAddress(listenAddress)
                : RouterConfig.parseAddress("--admin-listen", adminListen);
        Path file = RouterConfigGenerator.generateRouter(
                output.directory,
                name,
                zone,
                listenAddress,
                adminAddress,
                Objects.<Map<String, String>>requireNonNullElse(pools, Map.of()).entrySet().stream()
                        .map(pool -> new RouterConfig.Pool(
                                pool.getKey(), RouterConfig.parseAddress("--pool", pool.getValue())))
                        .toList());
        System.out.printf(
                "Copy the new directory to the application's host and start it:%n  blipdb router start --config %s%n",
                file);
    }

    private static void generateLearner(Path outputDirectory, LearnerRole role, String specification)
            throws IOException {
        Learner learner = LearnerGenerator.generateLearner(outputDirectory, role, specification, Map.of());
        System.out.printf(
                "Copy the new directory to %s and start it. It joins by itself:%n  blipdb node start --config %s%n",
                learner.host(), ConfigGenerator.getConfigFile(outputDirectory, learner.getName()));
    }
}
