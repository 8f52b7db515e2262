package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.blipdb.group.Learner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The content of one {@code router.toml}. All paths are absolute.
 *
 * @param adminAddress serves {@code /ready} and {@code /metrics}
 * @param members the nodes to start with, and the addresses to use for them
 */
public record RouterConfig(
        Path file,
        String name,
        String zone,
        HostAndPort listenAddress,
        HostAndPort adminAddress,
        Path certificateFile,
        Path keyFile,
        int maxConnections,
        OptionalInt threadCount,
        List<MemberConfig> members,
        List<Pool> pools) {
    /** A further port, whose sessions run on the replicas of one pool. */
    public record Pool(String name, HostAndPort listenAddress) {
        public Pool {
            MemberConfig.checkName("pool", name);
        }
    }

    public static final String FILE_NAME = "router.toml";
    public static final String DEFAULT_LISTEN_ADDRESS = "127.0.0.1:6446";

    private static final List<String> KEYS = List.of(
            "name",
            "zone",
            "listen",
            "admin_listen",
            "tls_certificate",
            "tls_key",
            "max_connections",
            "threads",
            "member",
            "pool");

    public RouterConfig {
        MemberConfig.checkName("router name", name);
        MemberConfig.checkName("zone", zone);
        checkArgument(!listenAddress.equals(adminAddress), "listen and admin_listen are both %s", listenAddress);
        checkPools(listenAddress, adminAddress, pools);
    }

    static void checkPools(HostAndPort listenAddress, HostAndPort adminAddress, List<Pool> pools) {
        Set<String> names = new HashSet<>(Set.of(Learner.DEFAULT_POOL));
        Set<HostAndPort> addresses = new HashSet<>(Set.of(listenAddress, adminAddress));
        for (Pool pool : pools) {
            checkArgument(
                    names.add(pool.name()),
                    "pool '%s' already has a port; `listen` is that of the default pool",
                    pool.name());
            checkArgument(
                    addresses.add(pool.listenAddress()),
                    "the address %s of pool '%s' is used twice",
                    pool.listenAddress(),
                    pool.name());
        }
    }

    /** Throws {@link IllegalArgumentException}, naming the file and key, for an unknown key or an invalid value. */
    public static RouterConfig read(Path file) throws IOException {
        return ConfigReader.parseFile(
                file, KEYS, table -> parse(file.toAbsolutePath().normalize(), table));
    }

    /** Parses {@code HOST:PORT}, with an IPv6 address in brackets. {@code key} names the setting in an error. */
    public static HostAndPort parseAddress(String key, String text) {
        try {
            HostAndPort address = HostAndPort.fromString(text).requireBracketsForIPv6();
            checkArgument(address.hasPort() && address.getPort() > 0 && MemberConfig.isHost(address.getHost()));
            return address;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(key + " must have the form HOST:PORT, got '" + text + "'", e);
        }
    }

    public CredentialFiles getCredentials() {
        return CredentialFiles.ofRouter(file.resolveSibling(""));
    }

    private static RouterConfig parse(Path file, TomlTable table) {
        CredentialFiles credentials = CredentialFiles.ofRouter(file.resolveSibling(""));
        return new RouterConfig(
                file,
                table.getString("name"),
                table.getString("zone", MemberConfig.DEFAULT_ZONE),
                parseAddress("listen", table.getString("listen", DEFAULT_LISTEN_ADDRESS)),
                parseAddress("admin_listen", table.getString("admin_listen")),
                table.findPath("tls_certificate", file).orElse(credentials.getCertificateFile()),
                table.findPath("tls_key", file).orElse(credentials.getKeyFile()),
                table.getInteger("max_connections", 1, 1_000_000).orElse(20_000),
                table.getInteger("threads", 1, 64),
                ConfigReader.parseMembers(table),
                table.findTables("pool", List.of("name", "listen")).stream()
                        .map(pool -> new Pool(pool.getString("name"), parseAddress("listen", pool.getString("listen"))))
                        .toList());
    }
}
