package io.blipdb.testkit.fault;

import com.google.common.net.HostAndPort;
import io.blipdb.server.local.CpuAffinity;
import io.blipdb.testkit.fault.host.Link;
import io.blipdb.testkit.fault.host.SystemCommands;
import io.blipdb.testkit.fault.host.TestHosts;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The part of a fault that falls to one machine of a real cluster. The receiver drops a link's packets, so that the
 * sender gets no error. A fault is also healed when the JVM is terminated.
 */
public final class MachineFaults implements BlipInjector.FaultSource {
    private static final Closeable NO_FAULT = () -> {};
    private static final String TABLE = "table ip blipdb_faults";

    private final List<HostAndPort> endpoints;
    private final int nodeIndex;
    private final long processId;
    private final Path dataDirectory;
    private final AtomicReference<Closeable> activeFault = new AtomicReference<>(NO_FAULT);

    public MachineFaults(List<HostAndPort> endpoints, int nodeIndex, long processId, Path dataDirectory) {
        this.endpoints = endpoints;
        this.nodeIndex = nodeIndex;
        this.processId = processId;
        this.dataDirectory = dataDirectory;
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                healFault();
            } catch (IOException failure) {
                System.err.println("The fault was not healed: " + failure.getMessage());
            }
        }));
    }

    /** Fails unless the data directory is a mount point, since a disk stall would otherwise freeze other files too. */
    public void checkVolume() throws IOException {
        SystemCommands.runCommand("mountpoint", dataDirectory);
    }

    @Override
    public Closeable startFault(FaultType fault, int targetIndex) throws IOException {
        boolean isTarget = targetIndex == nodeIndex;
        activeFault.set(
                switch (fault) {
                    case PAUSE -> isTarget ? TestHosts.pauseProcess(processId) : NO_FAULT;
                    case CPU_STARVATION ->
                        isTarget ? TestHosts.starveProcess(CpuAffinity.readAllowedCores(), processId) : NO_FAULT;
                    case DISK_STALL -> isTarget ? freezeVolume() : NO_FAULT;
                    default -> dropPackets(fault, targetIndex);
                });
        return this::healFault;
    }

    private void healFault() throws IOException {
        Closeable fault = activeFault.getAndSet(NO_FAULT);
        if (fault != null) {
            fault.close();
        }
    }

    private Closeable freezeVolume() throws IOException {
        SystemCommands.runCommand("fsfreeze", "--freeze", dataDirectory);
        return () -> SystemCommands.runCommand("fsfreeze", "--unfreeze", dataDirectory);
    }

    private Closeable dropPackets(FaultType fault, int targetIndex) throws IOException {
        StringBuilder inputRules = new StringBuilder();
        for (Link link : fault.selectLinks(endpoints.size(), targetIndex)) {
            if (link.destination() == nodeIndex) {
                String source = InetAddress.getByName(
                                endpoints.get(link.source()).getHost())
                        .getHostAddress();
                inputRules.append(
                        "ip saddr %s numgen random mod 100 <= %d drop; ".formatted(source, fault.getLossPercent() - 1));
            }
        }
        String outputRules = "";
        if (fault == FaultType.HOST_ISOLATION && targetIndex == nodeIndex) {
            int sqlPort = endpoints.get(nodeIndex).getPort();
            inputRules.append("tcp dport ").append(sqlPort).append(" drop; ");
            outputRules = "tcp sport " + sqlPort + " drop; ";
        }
        SystemCommands.runCommand(
                "nft",
                TABLE + " { chain input { type filter hook input priority 0; " + inputRules
                        + "}; chain output { type filter hook output priority 0; " + outputRules + "}; }");
        return () -> SystemCommands.runCommand("nft", "delete " + TABLE);
    }
}
