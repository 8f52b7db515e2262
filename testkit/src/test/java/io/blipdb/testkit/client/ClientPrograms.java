package io.blipdb.testkit.client;

import com.google.common.collect.ObjectArrays;
import io.blipdb.testkit.fault.host.SystemCommands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs the client programs that {@code scripts/setup} installs against the first node. */
final class ClientPrograms {
    static final Path TOOLS_DIRECTORY = Path.of(System.getProperty("blipdb.home"), "build/tools");
    private static final Path RESOURCE_DIRECTORY =
            Path.of(System.getProperty("blipdb.home"), "testkit/src/test/resources/io/blipdb/testkit/client");

    private ClientPrograms() {}

    static Path getResource(String fileName) {
        return RESOURCE_DIRECTORY.resolve(fileName);
    }

    /** Runs a MySQL or MariaDB command-line {@code program}, and returns its output. */
    static String runClient(String program, ClientDatabase database, Object... arguments) throws IOException {
        return runClientWithInput(program, database, Path.of("/dev/null"), arguments);
    }

    static String runClientWithInput(String program, ClientDatabase database, Path input, Object... arguments)
            throws IOException {
        return runProgram(program, database, input, ObjectArrays.concat(database.getName(), arguments));
    }

    static String runWithoutDatabase(String program, ClientDatabase database, Object... arguments) throws IOException {
        return runProgram(program, database, Path.of("/dev/null"), arguments);
    }

    private static String runProgram(String program, ClientDatabase database, Path input, Object[] arguments)
            throws IOException {
        List<Object> command = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" < \"$0\"", input));
        Collections.addAll(command, "env", "MYSQL_PWD=" + database.getPassword());
        command.add(
                program.startsWith("mysql")
                        ? TOOLS_DIRECTORY.resolve("mysql/bin").resolve(program)
                        : program);
        Collections.addAll(
                command, "--no-defaults", "--host=127.0.0.1", "--port=" + database.getPort(0), "--user=root");
        Collections.addAll(command, arguments);
        return SystemCommands.runCommand(command.toArray());
    }
}
