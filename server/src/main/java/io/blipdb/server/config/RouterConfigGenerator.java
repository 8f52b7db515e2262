package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import io.blipdb.router.protocol.ChannelHandshake;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Writes the relocatable directory of a router. Nodes trust its certificate's authority, so none has to restart. */
public final class RouterConfigGenerator {
    /** Lists the routers generated so far, so that a certificate rotation covers those that were moved to their hosts. */
    private static final String ROUTERS_FILE_NAME = "routers.toml";

    private static final int ADMIN_PORT_DISTANCE = 1000;

    /** A router as its certificate names it. */
    record RouterIdentity(String name, String host) {
        void issueCertificate(CertificateAuthority authority, Path outputDirectory) throws IOException {
            authority.issueCertificate(
                    ChannelHandshake.formatRouterSubject(name),
                    host,
                    CredentialFiles.ofRouter(outputDirectory.resolve(name)));
        }
    }

    private RouterConfigGenerator() {}

    /** Returns the admin address that goes with {@code listenAddress}, so that routers can share a machine. */
    public static HostAndPort getDefaultAdminAddress(HostAndPort listenAddress) {
        int port = listenAddress.getPort() + ADMIN_PORT_DISTANCE;
        return HostAndPort.fromParts(
                listenAddress.getHost(), port <= MemberConfig.Ports.MAX_PORT ? port : port - 2 * ADMIN_PORT_DISTANCE);
    }

    /** Returns the configuration file. */
    public static Path generateRouter(
            Path outputDirectory,
            String name,
            String zone,
            HostAndPort listenAddress,
            HostAndPort adminAddress,
            List<RouterConfig.Pool> pools)
            throws IOException {
        MemberConfig.checkName("router name", name);
        MemberConfig.checkName("zone", zone);
        checkArgument(!listenAddress.equals(adminAddress), "--listen and --admin-listen are both %s", listenAddress);
        RouterConfig.checkPools(listenAddress, adminAddress, pools);
        List<MemberConfig> members = ConfigGenerator.readMembers(outputDirectory);
        ConfigGenerator.checkNoRotation(outputDirectory);
        Path directory = outputDirectory.resolve(name);
        checkArgument(!Files.exists(directory), "%s already exists", directory);
        checkArgument(
                !ConfigGenerator.listNames(outputDirectory).contains(name),
                "a member or router is already named '%s'",
                name);
        CertificateAuthority authority = CertificateAuthority.load(outputDirectory);
        DurableFiles.createPrivateDirectory(directory);
        new RouterIdentity(name, listenAddress.getHost()).issueCertificate(authority, outputDirectory);
        PemFiles.writeCertificates(
                CredentialFiles.ofRouter(directory).getAuthorityFile(),
                PemFiles.readCertificates(new CredentialFiles(outputDirectory).getAuthorityFile()));
        String header = Resources.toString(
                        Resources.getResource(RouterConfigGenerator.class, RouterConfig.FILE_NAME), UTF_8)
                .formatted(name, zone, listenAddress, adminAddress);
        Path file = directory.resolve(RouterConfig.FILE_NAME);
        DurableFiles.writeFile(
                file,
                header
                        + ConfigGenerator.formatMembers(members)
                        + pools.stream()
                                .map(pool -> "\n[[pool]]\nname = \"%s\"\nlisten = \"%s\"\n"
                                        .formatted(pool.name(), pool.listenAddress()))
                                .collect(Collectors.joining()));
        Path routersFile = outputDirectory.resolve(ROUTERS_FILE_NAME);
        String listedRouters = Files.exists(routersFile) ? Files.readString(routersFile) : "";
        DurableFiles.writeFile(
                routersFile,
                // An edited file may lack its final newline.
                listedRouters
                        + "\n[[router]]\nname = \"%s\"\nhost = \"%s\"\n".formatted(name, listenAddress.getHost()));
        return file;
    }

    static List<RouterIdentity> readRouters(Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve(ROUTERS_FILE_NAME);
        return Files.exists(file)
                ? ConfigReader.parseFile(
                        file,
                        List.of("router"),
                        table -> table.getTables("router", List.of("name", "host")).stream()
                                .map(router -> new RouterIdentity(router.getString("name"), router.getString("host")))
                                .toList())
                : List.of();
    }
}
