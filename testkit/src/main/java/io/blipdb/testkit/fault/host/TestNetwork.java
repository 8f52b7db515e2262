package io.blipdb.testkit.fault.host;

import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One network namespace per node, joined by a router namespace whose nftables rules drop peer traffic. A rule change
 * is atomic for all links, and senders get no error, as in a real outage. Clients reach each node over a separate
 * link that only {@link #cutClientLink} affects. No namespace has a default route. Needs root.
 */
public final class TestNetwork implements Closeable {
    private static final int SUBNET_COUNT = 250;

    private final Closer teardown = Closer.create();
    private final int subnetIndex;
    private final int nodeCount;

    public TestNetwork(int nodeCount) throws IOException {
        this.nodeCount = nodeCount;
        subnetIndex = IntStream.range(0, SUBNET_COUNT)
                .map(offset -> (int) ((ProcessHandle.current().pid() + offset) % SUBNET_COUNT))
                .filter(index -> !Files.exists(Path.of("/run/netns", getRouterNamespace(index))))
                .findFirst()
                .orElseThrow();
        try {
            addNamespace(getRouterNamespace(subnetIndex));
            runInRouter("sysctl", "net.ipv4.ip_forward=1");
            for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
                addNode(nodeIndex);
            }
        } catch (IOException failure) {
            teardown.close();
            throw failure;
        }
    }

    public String getAddress(int nodeIndex) {
        return formatAddress(nodeIndex + 1);
    }

    /** Returns the prefix that runs a command in a node's namespace. */
    public List<String> getCommandPrefix(int nodeIndex) {
        // Unlike "ip netns exec", nsenter keeps /sys, where the JVM reads its memory and CPU limits.
        return List.of("nsenter", "--net=/run/netns/" + getNodeNamespace(nodeIndex));
    }

    /** Delays what each node sends to the others by half of {@code roundTrip}. Call it at most once. */
    public void addRoundTrip(Duration roundTrip) throws IOException {
        if (roundTrip.isZero()) {
            return;
        }
        TunDevice routerDevice = addTunDevice(getRouterNamespace(subnetIndex));
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            String namespace = getNodeNamespace(nodeIndex);
            teardown.register(new PacketDelay(addTunDevice(namespace), routerDevice, roundTrip.dividedBy(2)));
            runIp("-n " + namespace + " route replace " + formatAddress(0) + "/24 dev " + getTunName() + " src "
                    + getAddress(nodeIndex));
        }
    }

    /** Replaces the current rules: each of {@code links} loses {@code lossPercent} of its packets. */
    public void dropPackets(List<Link> links, int lossPercent) throws IOException {
        String pairs = links.stream()
                .map(link -> getAddress(link.source()) + " . " + getAddress(link.destination()))
                .collect(Collectors.joining(", "));
        String condition = lossPercent < 100 ? " numgen random mod 100 < " + lossPercent : "";
        runInRouter(
                "nft",
                "flush ruleset; table ip faults { chain forward { type filter hook forward priority 0; ip saddr . ip daddr { "
                        + pairs + " }" + condition + " drop; }; }");
    }

    /** Drops all packets between a node and its clients until the result is closed. */
    public Closeable cutClientLink(int nodeIndex) throws IOException {
        String namespace = getNodeNamespace(nodeIndex);
        runInNamespace(
                namespace,
                "nft",
                "table ip faults { chain input { type filter hook input priority 0; iifname clients drop; };"
                        + " chain output { type filter hook output priority 0; oifname clients drop; }; }");
        return () -> runInNamespace(namespace, "nft", "flush ruleset");
    }

    public void healLinks() throws IOException {
        runInRouter("nft", "flush ruleset");
    }

    @Override
    public void close() throws IOException {
        teardown.close();
    }

    private void addNode(int nodeIndex) throws IOException {
        String node = getNodeNamespace(nodeIndex);
        String router = getRouterNamespace(subnetIndex);
        String address = getAddress(nodeIndex);
        String clientAddress = formatAddress(253);
        String routerAddress = formatAddress(254);
        addNamespace(node);
        runIp("link add " + node + " type veth peer name clients netns " + node);
        teardown.register(() -> runIp("link delete " + node));
        runIp("-n " + router + " link add " + node + " type veth peer name peers netns " + node);
        configureDevice("", node, clientAddress, address);
        configureDevice("-n " + node, "clients", address, clientAddress);
        configureDevice("-n " + router, node, routerAddress, address);
        configureDevice("-n " + node, "peers", address, routerAddress);
        runIp("-n " + node + " route add " + formatAddress(0) + "/24 via " + routerAddress);
    }

    private TunDevice addTunDevice(String namespace) throws IOException {
        TunDevice device = teardown.register(new TunDevice(getTunName()));
        runIp("link set " + getTunName() + " netns " + namespace);
        runIp("-n " + namespace + " link set " + getTunName() + " txqueuelen 10000 up");
        return device;
    }

    private String getTunName() {
        return "blipdb" + subnetIndex + "delay";
    }

    private void addNamespace(String name) throws IOException {
        runIp("netns add " + name);
        teardown.register(() -> runIp("netns delete " + name));
        runIp("-n " + name + " link set lo up");
        // A delayed packet arrives on another device than its reply leaves by.
        runInNamespace(name, "sysctl", "net.ipv4.conf.all.rp_filter=0");
        runInNamespace(name, "sysctl", "net.ipv4.conf.default.rp_filter=0");
    }

    private static void configureDevice(String namespaceOption, String device, String address, String peerAddress)
            throws IOException {
        runIp(namespaceOption + " address add " + address + " dev " + device);
        runIp(namespaceOption + " link set " + device + " up");
        // Not "address add ... peer": with arp_ignore=1 the kernel answers no ARP request for such an address.
        runIp(namespaceOption + " route add " + peerAddress + " dev " + device);
    }

    private static void runIp(String arguments) throws IOException {
        SystemCommands.runCommand(Splitter.on(' ')
                .omitEmptyStrings()
                .splitToList("ip " + arguments)
                .toArray());
    }

    private void runInRouter(String program, String argument) throws IOException {
        runInNamespace(getRouterNamespace(subnetIndex), program, argument);
    }

    private static void runInNamespace(String namespace, String program, String argument) throws IOException {
        SystemCommands.runCommand("nsenter", "--net=/run/netns/" + namespace, program, argument);
    }

    private String formatAddress(int hostNumber) {
        return "10.213." + subnetIndex + "." + hostNumber;
    }

    private String getNodeNamespace(int nodeIndex) {
        return "blipdb" + subnetIndex + "n" + nodeIndex;
    }

    private static String getRouterNamespace(int subnetIndex) {
        return "blipdb" + subnetIndex + "router";
    }
}
