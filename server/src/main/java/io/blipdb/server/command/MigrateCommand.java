package io.blipdb.server.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.blipdb.server.migration.Connector;
import io.blipdb.server.migration.DatabaseComparison;
import io.blipdb.server.migration.DatabaseCopy;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.server.migration.MigrationCheck;
import io.blipdb.server.migration.SequenceHandover;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code blipdb migrate}. */
@Command(name = "migrate", description = "Move from MariaDB, Galera or MySQL.")
public final class MigrateCommand {
    private static final double PROGRESS_LINES_PER_SECOND = 0.1;

    /** The cluster that gets the data. */
    static final class TargetOptions {
        @Option(
                names = "--target",
                required = true,
                split = ",",
                paramLabel = "HOST[:PORT]",
                description = "Routers or nodes of the cluster.")
        List<String> addresses = List.of();

        @Option(
                names = "--target-user",
                paramLabel = "NAME",
                description = "With the password of BLIPDB_ROOT_PASSWORD. Default: ${DEFAULT-VALUE}.")
        String user = "root";

        @Option(
                names = "--target-ssl-ca",
                paramLabel = "FILE",
                description = "Use TLS, and verify the cluster against this authority.")
        @Nullable
        Path authorityFile;

        Connector createConnector() {
            return MigrationOptions.createConnector("--target", addresses, user, "BLIPDB_ROOT_PASSWORD", authorityFile);
        }
    }

    @Command(
            name = "check",
            description = {
                "List the definitions, rows, accounts and settings of a running server that would not load or would differ.",
                "It only reads the source. The exit code is 0 only if everything loads."
            })
    int checkSource(
            @Mixin MigrationOptions options,
            @Option(
                            names = "--max-rows",
                            paramLabel = "N",
                            description = "Read only N rows of each table. Default: all.")
                    @Nullable
                    Long maxRowCount)
            throws IOException, SQLException {
        checkArgument(maxRowCount == null || maxRowCount >= 0, "--max-rows must not be negative");
        long rowCount = new MigrationCheck(options.createSourceConnector(), options::printFinding)
                .checkSource(
                        options.databases,
                        Objects.requireNonNullElse(maxRowCount, Long.MAX_VALUE),
                        options.threadCount);
        Multiset<Severity> counts = options.findingCounts;
        System.out.printf(
                "Read %d rows. Findings: %d would not load, %d would differ, %d could not be checked.%n",
                rowCount,
                counts.count(Severity.FAILS),
                counts.count(Severity.DIFFERS),
                counts.count(Severity.UNCHECKED));
        return counts.size() == counts.count(Severity.DIFFERS) ? 0 : 1;
    }

    @Command(
            name = "copy",
            description = {
                "Copy databases from one snapshot of a running server, whose writes pause briefly at the start.",
                "The exit code is 0 only if the cluster has the source's rows, and every view and stored program loads without a warning."
            })
    int copyDatabases(@Mixin MigrationOptions options, @Mixin TargetOptions target) throws SQLException {
        DatabaseCopy.Result result = new DatabaseCopy(
                        options.createSourceConnector(),
                        MigrationOptions.parseAddress(options.source),
                        target.createConnector(),
                        options.threadCount,
                        options::printFinding)
                .copyDatabases(options.databases, createProgressPrinter());
        System.out.printf("Copied %d rows, with %d findings.%n", result.rowCount(), options.findingCounts.size());
        System.out.println(result.followingAdvice());
        return options.findingCounts.isEmpty() ? 0 : 1;
    }

    @Command(
            name = "verify",
            description = {
                "Compare all rows of a running server with those of the cluster that follows it. Its writes pause briefly at the start.",
                "The exit code is 0 only if they are equal."
            })
    int compareDatabases(@Mixin MigrationOptions options, @Mixin TargetOptions target) throws SQLException {
        long rowCount = new DatabaseComparison(
                        options.createSourceConnector(),
                        target.createConnector(),
                        options.threadCount,
                        options::printFinding)
                .compareDatabases(options.databases, createProgressPrinter());
        System.out.printf("Compared %d rows. %d tables differ.%n", rowCount, options.findingCounts.size());
        return options.findingCounts.isEmpty() ? 0 : 1;
    }

    @Command(
            name = "sequences",
            description = {
                "Move the cluster's sequences past the values that a server has issued or cached. It only reads the source.",
                "Run it for every Galera node at the switch, after the writers have stopped."
            })
    void advanceSequences(@Mixin MigrationOptions options, @Mixin TargetOptions target) throws SQLException {
        int sequenceCount = new SequenceHandover(options.createSourceConnector(), target.createConnector())
                .advanceSequences(options.databases);
        System.out.printf("%d sequences continue after the values of this source.%n", sequenceCount);
    }

    private static LongConsumer createProgressPrinter() {
        RateLimiter limiter = RateLimiter.create(PROGRESS_LINES_PER_SECOND);
        return rowCount -> {
            if (limiter.tryAcquire()) {
                System.out.printf("Read %d rows so far.%n", rowCount);
            }
        };
    }
}
