package io.blipdb.server.local;

import io.blipdb.server.config.MemberConfig.Ports;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds unused ports below the ephemeral range, where no outgoing connection can take one while its node is down. */
public final class FreePorts {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MIN_FIRST_PORT = 5000;
    private static final int MAX_FIRST_PORT = 21_000;
    private static final int PORT_COUNT = 11_000;
    private static final AtomicInteger NEXT_INDEX =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

    private FreePorts() {}

    public static Ports findPorts() throws IOException {
        return new Ports(findPort(), findPort(), findPort());
    }

    public static int findPort() throws IOException {
        int firstPort = findFirstPort();
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = firstPort + NEXT_INDEX.getAndIncrement() % PORT_COUNT;
            if (isFree(port)) {
                return port;
            }
        }
        throw new BindException("no free port from " + firstPort + " to " + (firstPort + PORT_COUNT - 1));
    }

    /** Returns {@code preferredPort} if it is free, and otherwise another free port. */
    public static int findPort(int preferredPort) throws IOException {
        return isFree(preferredPort) ? preferredPort : findPort();
    }

    public static boolean isFree(int port) throws IOException {
        try {
            new ServerSocket(port).close();
            return true;
        } catch (BindException e) {
            return false;
        }
    }

    private static int findFirstPort() throws IOException {
        if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
            return MAX_FIRST_PORT;
        }
        try (Scanner range = new Scanner(EPHEMERAL_RANGE_FILE, StandardCharsets.UTF_8)) {
            return Math.clamp(range.nextLong() - PORT_COUNT, MIN_FIRST_PORT, MAX_FIRST_PORT);
        }
    }
}
