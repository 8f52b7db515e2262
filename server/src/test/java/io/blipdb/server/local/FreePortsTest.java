package io.blipdb.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    /** More than one block. */
    private static final int PORTS_PER_PROCESS = 900;

    private static final int PROCESS_COUNT = 3;

    @Test
    void concurrentProcessesNeverGetTheSamePort() throws Exception {
        List<Process> processes = new ArrayList<>();
        try {
            for (int index = 0; index < PROCESS_COUNT; index++) {
                processes.add(startPortPrinter());
            }
            List<String> ports = new ArrayList<>();
            for (Process process : processes) {
                try (BufferedReader output = process.inputReader(UTF_8)) {
                    output.lines().limit(PORTS_PER_PROCESS).forEach(ports::add);
                }
            }
            assertThat(ports).hasSize(PROCESS_COUNT * PORTS_PER_PROCESS).doesNotHaveDuplicates();
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private static Process startPortPrinter() throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        return new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), PortPrinter.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    static final class PortPrinter {
        private PortPrinter() {}

        public static void main(String[] arguments) throws IOException {
            for (int index = 0; index < PORTS_PER_PROCESS; index++) {
                System.out.println(FreePorts.findPort());
            }
            // Holds the reservations until the test ends.
            System.in.readAllBytes();
        }
    }
}
