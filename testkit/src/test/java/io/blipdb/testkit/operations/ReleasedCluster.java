package io.blipdb.testkit.operations;

import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalProcess;
import io.blipdb.server.local.LocalRouter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Five nodes of release 0.4.0 in three zones, with a router of that release and one of this. */
final class ReleasedCluster implements AutoCloseable {
    private static final String LAUNCHER = System.getProperty("blipdb.releaseHome") + "/blipdb";

    private final LocalCluster cluster;
    private final List<LocalRouter> routers;

    ReleasedCluster(Path directory) throws Exception {
        var builder = new ProcessBuilder(LAUNCHER, "config", "generate", "--output-dir=" + directory);
        for (MemberConfig member : LocalCluster.createLoopbackMembers(5)) {
            MemberConfig.Ports ports = member.ports();
            builder.command()
                    .add("--member=%s=%s,zone=%s,sql_port=%d,peer_port=%d,admin_port=%d"
                            .formatted(
                                    member.name(),
                                    member.host(),
                                    member.zone(),
                                    ports.sql(),
                                    ports.peer(),
                                    ports.admin()));
        }
        builder.environment().put("BLIPDB_ROOT_PASSWORD", Operator.ROOT_PASSWORD);
        Operator.runProcess(0, builder);
        cluster = LocalCluster.open(directory);
        for (LocalNode node : cluster.getNodes()) {
            Path file = node.getConfig().file();
            Files.writeString(file, "warm_up_timeout = \"0s\"\nlog_retention = \"32MiB\"\n" + Files.readString(file));
            selectEarlierRelease(node);
        }
        routers = List.of(LocalRouter.create(directory, "router1"), LocalRouter.create(directory, "router2"));
        selectEarlierRelease(routers.getFirst());
    }

    /** The shell replaces this checkout's launcher, which is its first argument. */
    static void selectEarlierRelease(LocalProcess process) {
        process.setCommandPrefix(List.of("sh", "-c", "shift; exec \"$0\" \"$@\"", LAUNCHER));
    }

    static void selectThisRelease(LocalProcess process) {
        process.setCommandPrefix(List.of());
    }

    void start() throws IOException {
        cluster.start();
        for (LocalRouter router : routers) {
            router.start();
            router.awaitReady(LocalCluster.READY_TIMEOUT);
        }
    }

    /** Starts a replica or standby of the earlier release. */
    LocalNode startLearner(LearnerRole role, String name) throws IOException {
        LocalNode learner = cluster.addLearner(role, name, "");
        selectEarlierRelease(learner);
        learner.start();
        learner.awaitReady(LocalCluster.READY_TIMEOUT);
        return learner;
    }

    List<LocalNode> getNodes() {
        return cluster.getNodes();
    }

    List<LocalRouter> getRouters() {
        return routers;
    }

    @Override
    public void close() throws IOException {
        for (LocalRouter router : routers) {
            router.kill();
        }
        cluster.close();
    }
}
