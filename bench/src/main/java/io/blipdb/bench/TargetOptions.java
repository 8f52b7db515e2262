package io.blipdb.bench;

import com.google.common.net.HostAndPort;
import io.blipdb.bench.client.Target;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that name a cluster and an account. */
public final class TargetOptions {
    @Option(
            names = "--endpoints",
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue =
                    "${env:BLIPDB_ENDPOINTS:-127.0.0.1:3307,127.0.0.1:3308,127.0.0.1:3309,127.0.0.1:3310,127.0.0.1:3311}",
            description = "The nodes (default: the variable BLIPDB_ENDPOINTS, or the five of 'cluster start').")
    private List<String> endpoints = new ArrayList<>();

    @Option(names = "--user", description = "Account name (default: ${DEFAULT-VALUE}).")
    private String user = "root";

    @Option(
            names = "--password",
            defaultValue = "${env:BLIPDB_ROOT_PASSWORD:-}",
            description = "Its password (default: the variable BLIPDB_ROOT_PASSWORD).")
    private String password = "";

    @Option(names = "--database", description = "Created if absent (default: ${DEFAULT-VALUE}).")
    private String database = "onsale";

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "Connect with TLS and trust this PEM certificate.")
    private @Nullable Path tlsCertificateAuthority;

    public Target createTarget() {
        return new Target(
                endpoints.stream()
                        .map(endpoint ->
                                HostAndPort.fromString(endpoint.strip()).withDefaultPort(3306))
                        .toList(),
                user,
                password,
                database,
                tlsCertificateAuthority);
    }
}
