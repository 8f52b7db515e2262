package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import io.blipdb.server.migration.Connector;
import io.blipdb.server.migration.Finding;
import io.blipdb.server.migration.Finding.Severity;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The source of a {@link MigrateCommand}, and the output of its findings. */
final class MigrationOptions {
    private static final int DEFAULT_PORT = 3306;
    private static final int MAX_THREAD_COUNT = 32;

    @Option(names = "--source", required = true, paramLabel = "HOST[:PORT]", description = "The server to read.")
    String source = "";

    @Option(
            names = "--user",
            paramLabel = "NAME",
            description = "With the password of MYSQL_PWD. Default: ${DEFAULT-VALUE}.")
    String user = "root";

    @Option(
            names = "--ssl-ca",
            paramLabel = "FILE",
            description = "Use TLS, and verify the source against this authority.")
    @Nullable
    Path authorityFile;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Connections that read at once. Default: ${DEFAULT-VALUE}.")
    int threadCount = 4;

    @Parameters(paramLabel = "DATABASE", description = "Default: all but the system databases.")
    List<String> databases = List.of();

    final Multiset<Severity> findingCounts = ConcurrentHashMultiset.create();

    /** Each new connection goes to the next of {@code addresses}. */
    static Connector createConnector(
            String option, List<String> addresses, String user, String passwordVariable, @Nullable Path authorityFile) {
        addresses.forEach(address -> checkArgument(
                address.matches("[\\w.:\\[\\]-]+"), "%s must be HOST or HOST:PORT, not %s", option, address));
        Properties properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("password", Objects.toString(System.getenv(passwordVariable), ""));
        properties.setProperty("allowLocalInfile", "false");
        // MySQL's default authentication needs the server's key unless there is TLS.
        properties.setProperty("allowPublicKeyRetrieval", "true");
        if (authorityFile != null) {
            properties.setProperty("sslMode", "verify-ca");
            properties.setProperty("serverSslCert", authorityFile.toString());
        }
        var connectionCount = new AtomicInteger();
        return () -> {
            String address = addresses.get(Math.floorMod(connectionCount.getAndIncrement(), addresses.size()));
            return DriverManager.getConnection("jdbc:mariadb://" + parseAddress(address), properties);
        };
    }

    static HostAndPort parseAddress(String address) {
        return HostAndPort.fromString(address).withDefaultPort(DEFAULT_PORT);
    }

    Connector createSourceConnector() {
        checkArgument(
                threadCount >= 1 && threadCount <= MAX_THREAD_COUNT,
                "--threads must be from 1 to %s",
                MAX_THREAD_COUNT);
        return createConnector("--source", List.of(source), user, "MYSQL_PWD", authorityFile);
    }

    /** Names and values of the source must not forge a line or control the terminal. */
    void printFinding(Finding finding) {
        findingCounts.add(finding.severity());
        String line = "%-9s %s: %s"
                .formatted(Ascii.toLowerCase(finding.severity().name()), finding.subject(), finding.message());
        System.out.println(CharMatcher.javaIsoControl().replaceFrom(line, ' '));
    }
}
