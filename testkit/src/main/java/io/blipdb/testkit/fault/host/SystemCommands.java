package io.blipdb.testkit.fault.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Runs the operating system's tools. */
public final class SystemCommands {
    private SystemCommands() {}

    /** Runs {@code command} without a shell and returns its output; a non-zero exit status is an error. */
    public static String runCommand(Object... command) throws IOException {
        List<String> arguments = Arrays.stream(command).map(Object::toString).toList();
        Process process =
                new ProcessBuilder(arguments).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        // Not interruptible: healing a fault and tearing down must finish.
        int exitStatus = process.onExit().join().exitValue();
        if (exitStatus != 0) {
            throw new IOException(
                    "'" + String.join(" ", arguments) + "' exited with status " + exitStatus + ": " + output);
        }
        return output;
    }

    /** Sends a signal, such as STOP or CONT, to one process. */
    public static void sendSignal(String signal, long processId) throws IOException {
        runCommand("sh", "-c", "kill -s \"$0\" \"$1\"", signal, processId);
    }

    public static boolean isRoot() {
        return "root".equals(System.getProperty("user.name"));
    }
}
