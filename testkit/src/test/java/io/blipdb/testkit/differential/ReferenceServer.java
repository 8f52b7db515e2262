package io.blipdb.testkit.differential;

import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.local.FreePorts;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A real MySQL 8.4 process on a free loopback port, with an empty root password. */
record ReferenceServer(Process process, int port) implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    static ReferenceServer start(Path directory) throws IOException {
        int port = FreePorts.findPort();
        Path logFile = directory.resolve("mysqld.log");
        List<String> command = List.of(
                Path.of(System.getProperty("blipdb.home"), "build/tools/mysql/bin/mysqld")
                        .toString(),
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + directory.resolve("data"),
                "--socket=" + directory.resolve("mysqld.sock"),
                "--bind-address=127.0.0.1",
                "--port=" + port,
                "--character-set-server=utf8mb4",
                "--collation-server=utf8mb4_0900_ai_ci",
                "--mysqlx=OFF",
                "--skip-log-bin",
                "--local-infile",
                "--performance-schema=OFF",
                "--innodb-flush-method=nosync",
                "--innodb-flush-log-at-trx-commit=0");
        SystemCommands.runCommand(Stream.concat(command.stream(), Stream.of("--initialize-insecure"))
                .toArray());
        ReferenceServer server = new ReferenceServer(
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(logFile.toFile())
                        .start(),
                port);
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!Files.readString(logFile).contains("ready for connections")) {
            if (!server.process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
                server.close();
                throw new IOException("mysqld did not start:\n" + Files.readString(logFile));
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
        return server;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
