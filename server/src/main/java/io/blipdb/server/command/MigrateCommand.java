package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import io.blipdb.server.migration.Finding;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.migration.MigrationCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code blipdb migrate}. */
@Command(
        name = "migrate",
        description = "Prepare the move from MariaDB, Galera or MySQL.",
        subcommands = MigrateCommand.Check.class)
public final class MigrateCommand {
    /** {@code blipdb migrate check}. */
    @Command(
            name = "check",
            description = {
                "List the definitions, rows, accounts and settings of a running server that would not load or would differ.",
                "It only reads the source. The password is that of MYSQL_PWD. The exit code is 0 only if everything loads."
            })
    static final class Check implements Callable<Integer> {
        private static final int DEFAULT_PORT = 3306;
        private static final int MAX_THREAD_COUNT = 32;

        @Option(names = "--source", required = true, paramLabel = "HOST[:PORT]", description = "The server to read.")
        String source = "";

        @Option(names = "--user", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
        String user = "root";

        @Option(
                names = "--ssl-ca",
                paramLabel = "FILE",
                description = "Use TLS, and verify the source against this authority.")
        @Nullable
        Path authorityFile;

        @Option(names = "--max-rows", paramLabel = "N", description = "Read only N rows of each table. Default: all.")
        long maxRowCount = Long.MAX_VALUE;

        @Option(
                names = "--threads",
                paramLabel = "N",
                description = "Tables that are read at once. Default: ${DEFAULT-VALUE}.")
        int threadCount = 4;

        @Parameters(paramLabel = "DATABASE", description = "Default: all but the system databases.")
        List<String> databases = List.of();

        private final Multiset<Severity> findingCounts = ConcurrentHashMultiset.create();

        @Override
        public Integer call() throws IOException, SQLException {
            checkArgument(maxRowCount >= 0, "--max-rows must not be negative");
            checkArgument(
                    threadCount >= 1 && threadCount <= MAX_THREAD_COUNT,
                    "--threads must be from 1 to %s",
                    MAX_THREAD_COUNT);
            checkArgument(source.matches("[\\w.:\\[\\]-]+"), "--source must be HOST or HOST:PORT, not %s", source);
            long rowCount = new MigrationCheck(this::openConnection, this::printFinding)
                    .checkSource(databases, maxRowCount, threadCount);
            System.out.printf(
                    "Read %d rows. Findings: %d would not load, %d would differ, %d could not be checked.%n",
                    rowCount,
                    findingCounts.count(Severity.FAILS),
                    findingCounts.count(Severity.DIFFERS),
                    findingCounts.count(Severity.UNCHECKED));
            return findingCounts.size() == findingCounts.count(Severity.DIFFERS) ? 0 : 1;
        }

        private Connection openConnection() throws SQLException {
            Properties properties = new Properties();
            properties.setProperty("user", user);
            properties.setProperty("password", Objects.toString(System.getenv("MYSQL_PWD"), ""));
            properties.setProperty("allowLocalInfile", "false");
            // MySQL's default authentication needs the server's key unless there is TLS.
            properties.setProperty("allowPublicKeyRetrieval", "true");
            if (authorityFile != null) {
                properties.setProperty("sslMode", "verify-ca");
                properties.setProperty("serverSslCert", authorityFile.toString());
            }
            return DriverManager.getConnection(
                    "jdbc:mariadb://" + HostAndPort.fromString(source).withDefaultPort(DEFAULT_PORT), properties);
        }

        /** Names and values of the source must not forge a line or control the terminal. */
        private void printFinding(Finding finding) {
            findingCounts.add(finding.severity());
            String line = "%-9s %s: %s"
                    .formatted(Ascii.toLowerCase(finding.severity().name()), finding.subject(), finding.message());
            System.out.println(CharMatcher.javaIsoControl().replaceFrom(line, ' '));
        }
    }
}
