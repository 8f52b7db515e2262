package io.blipdb.testkit.fault;

import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import io.blipdb.bench.client.Target;
import io.blipdb.group.LearnerRole;
import io.blipdb.server.config.MemberConfig;
import io.blipdb.server.config.SecretFiles;
import io.blipdb.server.local.CpuAffinity;
import io.blipdb.server.local.LocalCluster;
import io.blipdb.server.local.LocalNode;
import io.blipdb.server.local.LocalProcess;
import io.blipdb.server.local.LocalRouter;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Starts BlipDB with default settings, apart from each node's share of this machine.
 *
 * @param logDirectory receives the output of the nodes and routers when the hosts are closed
 * @param routerCount 0 for direct connections
 */
public record BlipDbLauncher(Path logDirectory, int routerCount) implements ClusterUnderTest.Launcher {
    /** The default is a tenth of a volume, which all nodes share here. This covers a minute at peak load. */
    private static final String LOG_RETENTION = "2GiB";

    public BlipDbLauncher(Path logDirectory) {
        this(logDirectory, 0);
    }

    @Override
    public ClusterUnderTest startCluster(TestHosts hosts, boolean separateVolumes) throws IOException {
        LocalCluster cluster = startNodes(hosts, LearnerCounts.NONE, separateVolumes, LOG_RETENTION);
        return describeCluster(cluster).withRouters(startRouters(hosts, cluster));
    }

    /** Starts the routers on the cores of the clients. */
    public LocalRouters startRouters(TestHosts hosts, LocalCluster cluster) throws IOException {
        LocalRouters routers = new LocalRouters(cluster, routerCount);
        for (LocalRouter router : routers.getRouters()) {
            router.setCommandPrefix(
                    CpuAffinity.getCommandPrefix(hosts.getCores().getClientCores()));
        }
        hosts.registerTeardown(() -> {
            routers.close();
            saveLogs(routers.getRouters());
        });
        routers.start();
        return routers;
    }

    /** Like {@link #startCluster}, but returns nodes that can be killed and started again. */
    public LocalCluster startNodes(
            TestHosts hosts, LearnerCounts learners, boolean separateVolumes, String logRetention) throws IOException {
        int nodeCount = hosts.getNodeCount();
        int memberCount = nodeCount - learners.getTotal();
        List<MemberConfig> members = IntStream.range(0, memberCount)
                .mapToObj(index -> LocalCluster.createMember(
                        index, memberCount, hosts.getNetwork().getAddress(index), MemberConfig.Ports.DEFAULT))
                .toList();
        Map<String, String> settings = Map.of(
                "log_retention",
                "\"" + logRetention + "\"",
                "memory",
                "\"" + computeMemoryGibibytes(nodeCount) + "GiB\"");
        LocalCluster cluster = LocalCluster.create(
                hosts.getDirectory().resolve("cluster"), members, SecretFiles.generateSecret(), settings);
        for (int index = 0; index < learners.getTotal(); index++) {
            LearnerRole role = index < learners.replicaCount() ? LearnerRole.REPLICA : LearnerRole.STANDBY;
            String specification = "%s%d=%s,zone=%s"
                    .formatted(
                            role,
                            index + 1,
                            hosts.getNetwork().getAddress(memberCount + index),
                            members.get(index % memberCount).zone());
            var _ = cluster.addLearner(role, specification, MemberConfig.Ports.DEFAULT, settings);
        }
        for (int index = 0; index < nodeCount; index++) {
            LocalNode node = cluster.getAllNodes().get(index);
            node.setCommandPrefix(hosts.getCommandPrefix(index));
            if (separateVolumes) {
                hosts.mountVolume(index, node.getConfig().dataDirectory());
            }
        }
        hosts.registerTeardown(() -> {
            cluster.kill();
            saveLogs(cluster.getAllNodes());
        });
        cluster.start();
        return cluster;
    }

    /** Returns the endpoints, root account and processes of a running local cluster. */
    public static ClusterUnderTest describeCluster(LocalCluster cluster) throws IOException {
        List<Long> processIds = new ArrayList<>();
        for (LocalNode node : cluster.getServingNodes()) {
            processIds.add(node.getPid());
        }
        List<HostAndPort> endpoints = cluster.getServingNodes().stream()
                .map(node -> node.getMember().getSqlAddress())
                .toList();
        return new ClusterUnderTest(
                new Target(endpoints, "root", cluster.readRootPassword(), "onsale", null), processIds);
    }

    private void saveLogs(List<? extends LocalProcess> processes) throws IOException {
        for (LocalProcess process : processes) {
            Files.copy(
                    process.getLogFile(),
                    Files.createDirectories(logDirectory).resolve(process.getName() + ".log"),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private static int computeMemoryGibibytes(int nodeCount) {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((totalBytes >> 30) / (nodeCount + 2), 1, 8);
    }
}
