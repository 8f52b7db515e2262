package io.blipdb.server.local;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.blipdb.server.admin.AdminClient;
import io.blipdb.server.config.DataDirectoryLock;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node or router that runs through the {@code blipdb} launcher. It may have been started by anything else. */
public abstract sealed class LocalProcess permits LocalNode, LocalRouter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_LINE_COUNT = 10;

    private final String name;
    private final List<String> arguments;
    private final Path logFile;
    private final Path lockDirectory;
    private final HostAndPort adminAddress;
    private volatile List<String> commandPrefix = List.of();
    private volatile Map<String, String> environment = Map.of();
    private volatile @Nullable Process child;

    LocalProcess(String name, List<String> arguments, Path configFile, Path lockDirectory, HostAndPort adminAddress) {
        this.name = name;
        this.arguments = arguments;
        this.lockDirectory = lockDirectory;
        this.adminAddress = adminAddress;
        logFile = configFile.resolveSibling("blipdb.log");
    }

    public String getName() {
        return name;
    }

    /** Returns the file that receives the output. It is outside a node's data directory. */
    public Path getLogFile() {
        return logFile;
    }

    public AdminClient getAdminClient() {
        return new AdminClient(adminAddress);
    }

    /**
     * Sets a wrapper for later starts, such as {@code taskset} or {@code ip netns exec}. It must exec its arguments.
     */
    public void setCommandPrefix(List<String> commandPrefix) {
        this.commandPrefix = List.copyOf(commandPrefix);
    }

    /** Sets additional environment variables for later starts. */
    public void setEnvironment(Map<String, String> environment) {
        this.environment = Map.copyOf(environment);
    }

    public Optional<ProcessHandle> findProcess() throws IOException {
        Process process = child;
        return process != null && process.isAlive()
                ? Optional.of(process.toHandle())
                : DataDirectoryLock.findOwner(lockDirectory);
    }

    public long getPid() throws IOException {
        return findProcess()
                .orElseThrow(() -> new IOException(getName() + " is not running"))
                .pid();
    }

    /** Starts the process unless it is running, and does not wait for it. */
    public void start() throws IOException {
        if (findProcess().isPresent()) {
            return;
        }
        String home = requireNonNull(System.getProperty("blipdb.home"), "system property blipdb.home is not set");
        List<String> command = new ArrayList<>(commandPrefix);
        command.add(Path.of(home, "blipdb").toString());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
        builder.environment().putAll(environment);
        Process process = builder.start();
        process.getOutputStream().close();
        child = process;
    }

    /** Throws with the reason unless the process does its job. */
    public void checkReady() throws IOException {
        getAdminClient().fetchText("/ready");
    }

    /** Waits until the process serves clients. Throws with the end of its output if it exits or the timeout expires. */
    public void awaitReady(Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                checkReady();
                return;
            } catch (IOException e) {
                checkRunning();
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException(
                            getName() + " is not ready after " + timeout.toSeconds() + " s: " + e.getMessage()
                                    + formatLogTail(),
                            e);
                }
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** Shuts the process down gracefully and waits for its exit; kills it if that takes a minute. */
    public void stop() throws IOException {
        Optional<ProcessHandle> process = findProcess();
        process.ifPresent(ProcessHandle::destroy);
        if (!awaitExit()) {
            kill();
        }
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() throws IOException {
        findProcess().ifPresent(ProcessHandle::destroyForcibly);
        if (!awaitExit()) {
            throw new IOException(getName() + " did not exit within " + STOP_TIMEOUT.toSeconds() + " s of SIGKILL");
        }
    }

    private void checkRunning() throws IOException {
        if (findProcess().isEmpty()) {
            throw new IOException(getName() + " is not running" + formatLogTail());
        }
    }

    private boolean awaitExit() throws IOException {
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        while (findProcess().isPresent() && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        return findProcess().isEmpty();
    }

    private String formatLogTail() throws IOException {
        List<String> lines = Files.exists(getLogFile()) ? Files.readAllLines(getLogFile()) : List.of();
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
        return "\nEnd of " + getLogFile() + ":\n" + String.join("\n", tail);
    }
}
